# MPI_Waitall hung on a failed get on Open MPI's own transports

**How it showed.** With `MPI_THREAD_MULTIPLE`, it never returned for an `MPI_Rget` that had already failed for a loss.

**Found by.** The independent test of MPI, by a model.

**Likely cause.** Open MPI skips its wait if a request has failed, and then spins for a signal that nobody gives. It was replaced only over Orrery.

**Fix.** With threads, a wait for all, any or some requests is Orrery's if one of them is a window's, or has failed already. That also spares those [a crash](mpi-waitsome-crashes-beside-a-thread.md).

**Cost.** A pass over the requests, and such a wait polls.

**Test.** The case of this name.
