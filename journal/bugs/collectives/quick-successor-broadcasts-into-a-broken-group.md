# A quick successor broadcasts into a broken group

**How it showed.** Under `restart`, a root was killed. In 9 of 100 jobs its successor's broadcasts in the old group succeeded, up to 100 in a row, and the survivor got none of the values.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** Only the keeper tells the agent of broken groups, every 125 ms, and a successor starts after 100 ms.

**Fix.** The agent confirms no part of a collective from a peer whose return has not been acknowledged. It keeps that as a synchronous message, so the sender waits, and
[asks](collective-hangs-at-a-returned-member.md) whether the group is broken. And the library tells the agent of all broken groups before it passes on an acknowledgement. So nothing depends on how soon the keeper looks.
The same holds under a new agent, for which every peer has been lost.

Telling the agent of each group's members at its first collective was weighed. It would have to keep them after the group is dropped, [which wears it down](dropped-groups-wear-the-agent-down.md).

**Cost.** A short broadcast that reaches a member before that has acknowledged the sender's return waits for the member to call it, as a long one always does.

**Test.** The case, and `Losses.ASuccessorsPartOfACollectiveIsNotConfirmedBeforeItsReturnIsAcknowledged`.
