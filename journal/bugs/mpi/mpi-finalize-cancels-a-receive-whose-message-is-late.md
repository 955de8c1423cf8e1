# MPI_Finalize cancelled a receive whose message was late

**How it showed.** Among eight ranks, one frees a receive and reads its buffer after `MPI_Finalize`. With a cut of half a second between it and the sender, the value was missing, with no error.

**Found by.** The fix of [a failed finalize](mpi-failed-finalize-leaves-the-status-0.md), by a model.

**Cause.** The barrier proves that every message has been sent, but takes other paths than they do. The receives were cancelled right after it.

**Why the checks missed it.** Among up to four ranks, the barrier has a message between every two. No test cut a larger job just as it ended.

**Fix.** The barrier carries whether any rank has a receive left. If so, each waits until its sends have arrived, and all meet again before they cancel. A lasting cut fails that second meeting. The first version dropped the second meeting's own messages along with the unwanted ones, which `MpiCorner.*/leftovers` caught.

**Cost.** A second barrier, only in a job that leaves a receive unfinished. It was not timed.

**Test.** The case of this name.
