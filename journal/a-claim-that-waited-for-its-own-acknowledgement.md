# Two seeds in which a receive waited for its own acknowledgement

With `--leavers`, the seeds 74420104 and 81446244 say that a match came over a second late. Neither is a bug of Orrery's.

In both, a leaver's successor sends a message. The receiver is told of that successor, and acknowledges it only 1.3 or 1.8 s later. The match comes at that very instant, as
[running.md](../docs/running.md) says: "The successor's messages match only once the event is acknowledged."

The check started its clock at that acknowledgement, unless a further successor had been reported meanwhile. Then it did so only if the sender had failed after leaving. Here the sender was still leaving when its agent was replaced.
It now does so for any sender that has begun to leave, at the acknowledgement that covers that sender's arrival and no later one. `SuccessorChecks` has the scene, and plants a late match in it.
