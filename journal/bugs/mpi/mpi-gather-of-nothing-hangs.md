# A gather of nothing hung

**How it showed.** With no fault, the senders of an `MPI_Gather` gave one empty vector, and the root a count of 0. On the default path they never returned. Under a plain `mpirun` they do.

**Found by.** A tester of the clients.

**Cause.** Open MPI lets a rank return at once if its count is 0, but not if its type is empty. The senders then waited for [the root to ask](mpi-gathers-in-a-row-fill-the-roots-memory.md).
Over Orrery their empty parts stayed for the next gather. On both paths, a root with an empty type waited for senders with a count of 0.

**Fix.** In `src/mpi/coll/gather.cpp`, a rank whose part has no bytes returns at once.

**Cost.** None for a right program. If only some of the parts are empty, which MPI forbids, an empty type now makes the others wait, as a count of 0 does.

**Test.** The case of the same name. It also tries each mixture of counts and types on both paths, and checks the next gather.
