# The tool interface beside a thread was taken for a singleton

**How it showed.** An MPICH program that uses only the tool interface, and never calls MPI_Init, is still killed behind `env -i` if it has a second thread of its own. The job ends with 1, and the launcher says that it "would run MPI as a job of one rank".

**Found by.** The independent test of the fixes to the launcher, by a model.

**Cause.** [The first fix](mpi-tool-interface-is-taken-for-a-singleton.md) took any second thread for a sign of `MPI_Init`.

**Why the checks missed it.** Its program had one thread.

**Fix.** Only the topology and a socket count. The socket stays, so that an MPICH without hwloc is still found.

**Cost.** A program that uses only the tool interface behind `env -i` is still stopped if it uses hwloc or has a socket.

**Test.** The case of this name.
