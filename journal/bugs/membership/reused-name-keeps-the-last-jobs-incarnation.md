# A name that is used again keeps its last bearer's incarnation

**How it showed.** A server had made groups with 16,480 short jobs. When its agent was replaced, a live client was reported `lost` with another's incarnation, and then `restarted`.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** The agent [gives an old client's name to a new one](server-refuses-new-jobs-after-65535.md), but the library's `PeerLog` keeps its entry for that name. That fix stays, since without it such a server refuses every job after 65,534.

**Fix.** The agent tells each of its endpoints when it gives a name back, and the library forgets the incarnations that it had for it. A new agent repeats that for the names that are free, in case the last one died as it swept.
Marking the completion of a resolve would miss a new bearer that has only sent a message, whose events would still have the old incarnation.

**Cost.** A new report, of 24 B for each endpoint and each name that is given back. The library no longer keeps an entry for every job that it has ever met.

**Test.** The case, `LastName.IsReportedFreeToTheLibraryByBothAgents` and `PeerLogTest.JudgesTheNextBearerOfANameByItsOwnIncarnation`.
