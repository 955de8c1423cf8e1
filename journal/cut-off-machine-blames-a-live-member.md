# A machine that was cut off has every member blame a healthy one

**How it showed.** Rank 2's machine was cut off for 5 s. After the heal the rank entered a barrier before it had looked at its events. Ranks 0 and 1, which never lost each other, were both told that rank 0 was lost.

**Found by.** A tester of the fixes to groups and addresses.

**Cause.** [A member blames itself](woken-machine-blames-a-live-member.md) only after a stop or a pause. After a cut it names the first peer that it lost, and the others take that over.

**Fix.** None yet, and none has been tried. A member could take no culprit from a partner that it has not lost itself.

**Cost.** None.

**Test.** `tests/cases/cut-off-machine-blames-a-live-member`, which is expected to fail.
