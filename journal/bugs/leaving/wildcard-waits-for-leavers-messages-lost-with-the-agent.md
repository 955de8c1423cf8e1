# A wildcard waited for leavers' messages that had gone with the agent

**How it showed.** Two workers sent their results and left, with success. The receiver's agent was then replaced. A wildcard in the group of the workers neither matched nor failed, though the receiver had acknowledged nothing. And if such a leaver got a successor, a receiver that acknowledged only that `restarted` event took the successor's message in place of the lost one.

**Cause.** A survivor loses every peer but those that have left. Its own loss stands in for theirs, which only a named receive knew, and only until there was a successor. A wildcard saw it only if the survivor was a member of the group.

**Fix.** The agent notes who has left when a survivor attaches. Until that has acknowledged its own loss, a wildcard with such a member fails with `agent_lost`, and such a leaver is reported `lost` before its successor is reported, both with the cause `agent_lost`. A peer that leaves later fails no wildcard.

**Cost.** A set of those leavers in each survivor, until it acknowledges.

**Test.** `tests/cases/wildcard-waits-for-leavers-messages-lost-with-the-agent`, `Ledger.AWildcardFailsForALeaverUntilTheSurvivorHasAcknowledgedItsOwnLoss` and `Ledger.ASuccessorDoesNotHideThatALeaversMessagesWentWithTheAgent`.

**Found by.** A tester of the core.
