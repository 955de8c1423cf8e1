# Explaining slow steps

**Decision.** A program marks its steps, the library records its waits while a trace is on, and the merge of a trace walks each step's critical path backwards.

**The problem.** Tracing the slow steps [on real machines](on-real-machines.md) took logs from the ranks, an observer on each machine, and scripts. A timeline of 600,000 messages doesn't say which one mattered.

The options were weighed by argument, and only the last was built.

| Option | For | Against |
|---|---|---|
| Name each step's last transfer | It needs only the marks. | That is always the closing barrier. |
| Walk back over completions, and guess the waits from the gaps | The library stays as it is. | A transfer that ends behind the compute, which is what Orrery is for, would be blamed. |
| **Record the waits too** | Compute and waiting are told apart exactly. | Each wait that may block tests one more flag. A loop of tests still counts as compute. |

**A wrong first version** gave each wait to the last transfer that completed in it. With a rank that slept for 600 ms before a barrier, it said "600.4 ms network", for a leader's send of 0 B.
One wait spans all the rounds of a collective, and that send had only been posted at its end. Each post now remembers the completion before it, and the walk follows those within a wait.

Marks and waits carry the rank's own time, since the agent of a computing rank may take a command 4 ms late. The hosts' clocks can differ, so the walk follows each transfer at most once, and never goes forward.

`Trace.NamesASlowRankALateReceiveAndASlowLink` plants one delay of each kind in 40 steps.

## Whose waits and steps count

[The manual](../docs/inspecting.md) leaves these details out. They still hold.

In a trace every message goes through the agents, so steps of under a few milliseconds are slower than without it. A rank's waits are those of the threads that mark its steps, at all its endpoints and in MPI's calls. If those threads never wait, the others' count.
A team's steps are numbered in the order taken, through all its generations. Outside a team, a restarted rank's marks count from the first step again, so trace a run without a restart.
