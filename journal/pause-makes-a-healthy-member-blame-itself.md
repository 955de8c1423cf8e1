# A pause makes a healthy member blame itself

**How it showed.** Machine 2 was cut off for good, while machine 1 was paused for 2.3 s. Rank 1's barrier named rank 1, though its only event named rank 2.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** [The fix for a woken machine](woken-machine-blames-a-live-member.md) takes any loss within 1 s of such a pause for the pause's doing. It stays, since without it every member blames a healthy one.

**Fix.** None yet, and none has been tried. A member could blame itself only once a peer has said that it gave this machine up.

**Cost.** None.

**Test.** `tests/cases/pause-makes-a-healthy-member-blame-itself`, which is expected to fail.
