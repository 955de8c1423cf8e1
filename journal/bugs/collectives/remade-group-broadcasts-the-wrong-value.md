# A group that was made again broadcast the wrong value

**Found by.** A tester of the core.

**How it showed.** Members made their group for each broadcast, always in one context. One was a step behind when its agent was replaced, or it was restarted. Every later broadcast succeeded, and gave that member a later step's value.

**Cause.** Only their order tells a group's collectives apart, which is safe only if every loss breaks the group. But only a live handle knew that the group had had any, and it counted losses from its own making.

**Fix.** The library keeps a `GroupLog` of the groups that have had a collective, by their fingerprint and context. Each report of a peer breaks those that have it, and a new agent breaks all. Closing their whole contexts was weighed:
that would break a later group there for the loss of somebody who was never its member.

Two more ways to another collective's value were found by reading, and closed. A dead member's part was dropped at a receiver that had yet to begin, which then took the successor's for it. Now its context closes at the loss.
And a thread could post a step just after another had acknowledged a successor. Now the log is asked under the lock that posts it.

**Cost.** The library keeps each different list of members that has had a collective until one of them is lost, and 80 B for each block of 64 contexts in which it had one. No setting bounds that: to forget a group is to risk this
bug, and to merge two is to break a fresh one. Each report of a peer costs a look at each list. A program that recovered in an old context, against the documents, now gets `group_broken`.

**Test.** The case, `GroupLog.*`, `Fault.ALossBreaksADroppedGroupAndNoOtherOfItsContext` and `Losses.ASuccessorsPartOfACollectiveIsNotTakenForADeadPeers`. `late_step` plays the two threads of the race in turn.
