# Dropped groups wore the agent down

**How it showed.** Each dropped group kept 670 B in the agent, and was walked in every tick and for each envelope that went back at the cap.

**Found by.** The audit of 99c9612.

**Cause.** Nothing undid an enrolment, and members were kept with the queues.

**Fix.** The library dismisses a group's members when it is dropped. Receives that were waiting keep them. Members are kept apart from the queues, so a group that lives and is idle is not walked either.

**Cost.** Dropping a group takes as many commands as making it.

**Test.** The case, in which 100,000 groups now keep 1 MB, and `Fault.GroupsOfOneContextEachCountForAsLongAsTheyAreNeeded`.
