# Another user's flood of connections delayed the ranks' joins

**How it showed.** While another user connected to the agent's local socket in a loop, ranks took 3 to 4 s to join.

**Found by.** A tester of the fixes to the launcher and to security.

**Cause.** The control thread waited for a new thread to close each stranger's connection, and ranks queued behind 4,096 of those.

**Fix.** One thread closes up to 64. The same joins then took under 0.2 s. For 4,000 strangers the control thread waits 128 times, against 7,986.

**Cost.** One more `poll` for each rank that attaches. A flood still takes the agent's time, as any user can reach an abstract name.

**Test.** The case, and `LingeringGift.DoesNotHoldUpTheClosingOfManyConnections`.
