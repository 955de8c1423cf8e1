# A team's generation costs a few messages for each machine

**The problem.** A team of 128 machines with 8 ranks never formed on eight cores, one of 4 with 192 took 6 to 10 s to recover, and 4,000 ranks on 500 real machines took 6.4 s.
`simulate_team --costs` showed why: every rank got the whole view twice, at 100 bytes a rank, and again at each retry.
