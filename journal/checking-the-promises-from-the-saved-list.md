# Checking the promises from the saved list

[The independent check](../tests/promises/README.md) ran at d4cfc1c with the seeds 2710000 to 2710019: 960 faults and 15.4 million operations. Their MPI jobs have no collectives, so 2710028 was added, which held. The 40 trials of `rows.py` held.
Each job had two cores of a busy host, so lateness of under a second was not judged. 161 transfers were counted apart for that.

Three seeds failed, with 18 violations. Each was traced to a fault of the check.

| Seed | Rule | What happened |
|---|---|---|
| 2710000 | *a successor came with no loss or leave before it*, 12 times | Two ranks got a new agent, and left before the workload had recorded the birth of their new incarnations. Their peers were rightly told of those, and then of successors with the cause `peer_left`. The rule passes over an incarnation without a birth, and so looked for a leave of the one before. |
| 2710002 | *no error in 5 s (stop_agent)*, 3 times | One fault had stopped a launcher to delay a restart, and another then stopped its agent for 7 s. The first ended 0.2 s later, and a launcher that is continued continues its agent, as after Ctrl-Z. So the agent ran, and sends to it succeeded, while the record had it stopped. A trial by hand showed that three times of three. |
| 2710014 | *from an incarnation known to be gone*, 3 times | A peer restarted while a rank was stopped. The rank was told of the successor, then of its loss for `self_stopped`, and then of it again as `restarted`, since the first acknowledgement had come after that loss. It acknowledged that, and then got the successor's messages. The rule takes only `resumed` for a return. |

The two rules were mended, and somebody else has checked that: each accepts only a record that itself shows the leave, or the return of that very incarnation. The first and the third record then have no violation, and every plant is still found.
The overlap of faults behind the second is not mended.
