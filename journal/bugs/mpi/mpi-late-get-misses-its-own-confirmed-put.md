# A late get missed its origin's own confirmed put

**How it showed.** One origin died, and another was two epochs late and paused for half a second. Its put in the first succeeded, and its get in the second succeeded with the old value.

**Found by.** The independent test of MPI, by a model.

**Cause.** [The fix for late gets](mpi-late-get-fails-after-another-origins-loss.md) made no copy while an earlier one was in use. The paused origin had not heeded the first warning, so the first epoch had none, and the second got one that lacked the first's stores.

**Fix.** No copy is made while any earlier epoch has a latecomer, since another origin's stores would be missing too.

**Cost.** Such a get fails.

**Test.** The case of this name.
