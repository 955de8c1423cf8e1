# MPI_Win_lock_all and a sparse MPI_Alltoallv cost the square of the job

**How it showed.** At 512 ranks, one `MPI_Win_lock_all` sent 60 MB. At 256 ranks on four cores it made the agents lose each other, and an `MPI_Alltoallv` around a ring sent 11 MB.

**Found by.** Measuring each of MPI's calls at three sizes.

**Cause.** Each caller asked each target for its lock, and Open MPI's `MPI_Alltoallv` sends the empty blocks too.

**Fix.** [A broker takes the locks for a batch, and an allreduce stands in for the empty blocks](../../lock-all-in-batches.md).

**Cost.** A further round trip in the lock, and the allreduce.

**Test.** The case of this name.
