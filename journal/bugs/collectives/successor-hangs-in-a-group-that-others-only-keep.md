# A successor hung in a group that the others only kept

**Found by.** A tester of the core.

**How it showed.** A rank was killed between collectives. The others recovered in a fresh context, while its successor began with a barrier in the old one. All waited for ever.

**Cause.** A loss closed a context only at the group's next collective, or when it was dropped. Until then the survivors' agents told the successor that it was open.

**Fix.** The keeper tells the agent of each group that [the log](remade-group-broadcasts-the-wrong-value.md) has found broken, and tells each new agent again. The agent refuses that group's envelopes, and says so to a member that asks.
The keeper looks through unread reports for losses, so a survivor that computes holds nobody up. It takes none of them, since placing a payload in a slow page would stop its pulse.
What it finds does not reach a collective that waits. At first it did, and a rank that was stopped at the end of a barrier failed it on waking, before it had read of its success.

**Cost.** A new command, and in the agent 80 B for each block of 64 contexts of one list of members that has had a loss. While reports are unread, the keeper takes the session's lock eight times a second.

**Test.** The case, in which the others first keep the group, and then drop it and call nothing.
