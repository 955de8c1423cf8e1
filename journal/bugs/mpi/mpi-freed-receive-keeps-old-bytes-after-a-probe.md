# A freed receive kept its old bytes after a probe

**How it showed.** A rank frees the request of a receive whose datatype has gaps, and learns by MPI_Probe that the sender's MPI_Ssend has ended. Its buffer still has the old bytes. The same happens after MPI_Iprobe, and now and then after MPI_Win_fence. On Open MPI's own transports it has the new ones.

**Found by.** The independent test of the fixes to MPI, by a model.

**Cause.** [The first fix](mpi-freed-receive-with-gaps-keeps-old-bytes.md) covered only the waits.

**Why the checks missed it.** Its case learned of the arrival by a receive.

**Fix.** A probe that finds a message, a fence, and the end of an exposure epoch settle such receives too.

**Cost.** None for other programs.

**Test.** The case of this name.
