# A late get fails after another origin's loss

**How it showed.** One origin of an exposure dies, and another gets over half a second later. Its `MPI_Win_complete` fails, though both ends live. It succeeded while [`MPI_Win_wait` hid the loss](mpi-win-wait-hides-a-loss.md).

**Found by.** The work on [late puts](mpi-late-put-fails-after-another-origins-loss.md), by a model.

**Cause.** The target's call has returned, so its program may have changed the window. The target therefore refuses an epoch that has read.

**Tried.** Confirming every late epoch. The get then succeeded with a value that the target had stored after the exposure. A wrong answer is worse than the error, so that was undone.

**Fix.** When the half second begins, the target warns the origins that it still waits for. One that has no direct read under way replies, and from then on reads that target only by records in such epochs. If it is late, the target copies its part as the exposure ends, and serves the late gets from the copy.
Comparing the window with the copy, to confirm reads of either kind, was argued and dropped: a program may change a value and change it back.
[Some late reads still fail](mpi-late-fetch-fails-after-another-origins-loss.md).

**Cost.** One copy of the target's part at a time, of up to 256 MB, until the latecomers have come. After a warning, an origin's gets in such epochs need the target's thread.

**Test.** The case of this name.
