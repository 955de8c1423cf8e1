# A collective missed the death of a member that was not its partner

**How it showed.** In a group of addresses, a barrier gave no error until its partner called too. Nor did a group notice a member that was lost before it was added.

**Found by.** The audit of 99c9612.

**Cause.** Only a link tells of an endpoint that is no rank of the job, and a collective had links to its partners alone. And a group looked for losses only after an event.

**Fix.** A group's first collective has the agent watch all members, as a wildcard does. A group looks for losses when it has grown, and counts each member's from when it was added.

**Cost.** A group of addresses that runs a collective keeps a link to each machine of its members that are no ranks.

**Test.** The case, and `Fault.GroupsOfOneContextEachCountForAsLongAsTheyAreNeeded`.
