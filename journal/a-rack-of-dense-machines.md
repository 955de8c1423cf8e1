# A rack of dense machines, in the simulation

No host has the cores for 500 machines of 128 ranks. So this cuts a tenth of the simulated machines off together for 8 s, and lets them return. Each figure is of one seed.

    build/release/tests/mass_failure 500 --ranks 128 --one-in 10 --pattern block --cut --cost-us 50

| Machines | Every survivor knew after, ms | All were back after, ms | False losses | An engine's heap, MB | Most datagrams in a second | The run's processor time, s |
|---:|---:|---:|---:|---:|---:|---:|
| 125 | 3,810 | 714 | 0 | 4.4 | 510 | 38 |
| 250 | 3,860 | 1,211 | 0 | 8.3 | 569 | 115 |
| 500 | 4,058 | 2,009 | 0 | 16.0 | 873 | 349 |

The heap is the larger of a victim's and a survivor's at the end, with no report acknowledged. It grows with the job's machines, and is far from the aim of 500 MB. A real agent adds [what it keeps for its own ranks](many-ranks-on-a-machine.md).

**What this doesn't show.** A rank counts as knowing when its agent has written the report, which is one for each lost machine. The library's events, one for each lost rank, are left out, and the ranks have no traffic.
The ranks inside the rack are not held to the deadline. An engine's work takes no simulated time, except for its datagrams.
