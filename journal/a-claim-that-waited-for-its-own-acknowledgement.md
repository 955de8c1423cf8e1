# Two seeds in which a receive waited for its own acknowledgement

With `--leavers`, the seeds 74420104 and 81446244 say that a match came over a second late. Neither is a bug of Orrery's.

In both, a leaver's successor sends a message. The receiver is told of that successor, and acknowledges it only 1.3 or 1.8 s later. The match comes at that very instant, as
[running.md](../docs/running.md) says: "The successor's messages match only once the event is acknowledged."

The check starts its clock at that acknowledgement, unless a further successor has been reported meanwhile. Then it does so only if the sender has failed after leaving. Here the sender was still leaving when its agent was replaced.
The check was left as it is, so these seeds still fail.
