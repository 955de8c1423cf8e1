# Two finished machines that are lost together fail the job

**How it showed.** In a job of 70 real machines under `continue`, machines 0 and 27 are switched off after their ranks have ended well. All other ranks end well too, but all 68 launchers exit with 1, and call one of the two gone.

**Found by.** The author of [the fix for one such machine](finished-machine-0-is-gone-for-those-that-never-heard-it.md), a model.

**Cause.** Only a machine's neighbours hear that it has finished, and the hub has gone with machine 0. A farewell vouches for all machines or for none, and these two have no neighbour in common.

**Fix.** None was built. A farewell would have to name the machines that its sender misses or vouches for, which changes the wire.

**Test.** The case of this name, which is marked as open.
