# A name that is used again keeps its last bearer's incarnation

**How it showed.** A server had made groups with 16,480 short jobs. When its agent was replaced, a live client was reported `lost` with another's incarnation, and then `restarted`.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** The agent [gives an old client's name to a new one](server-refuses-new-jobs-after-65535.md), but the library's `PeerLog` keeps its entry for that name. That fix stays, since without it such a server refuses every job after 65,534.

**Fix.** None yet, and none has been tried. The completion of a resolve could say that the name is fresh.

**Cost.** None.

**Test.** `tests/cases/reused-name-keeps-the-last-jobs-incarnation`, which is expected to fail.
