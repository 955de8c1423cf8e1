# A late get fails after another origin's loss

**How it showed.** One origin of an exposure dies, and another gets over half a second later. Its `MPI_Win_complete` fails, though both ends live. It succeeded while [`MPI_Win_wait` hid the loss](mpi-win-wait-hides-a-loss.md).

**Found by.** The work on [late puts](mpi-late-put-fails-after-another-origins-loss.md), by a model.

**Cause.** The target's call has returned, so its program may have changed the window. The target therefore refuses an epoch that has read.

**Tried.** Confirming every late epoch. The get then succeeded with a value that the target had stored after the exposure. A wrong answer is worse than the error, so that was undone.

**Fix.** Not built: copy the window when the exposure ends, and serve late reads from the copy. That doubles the window's memory, and neighbours' loads and direct reads would have to be turned to the copy too.

**Test.** The case of this name, which is marked as open.
