# MPI_Comm_size allocated in each new thread

**How it showed.** [A case that holds threads within that call](mpi-late-fortran-plugin-crashes-a-thread-in-comm-size.md) hung in 1 of 20 runs on a busy host. In both hangs that were traced, a thread was held within `malloc`, and `pthread_create` waited for its arena.

**Found by.** A rare failure of that case, traced by a model.

**Cause.** Orrery's wrapper read a thread-local variable. In a library that was opened late, a thread's first such read allocates. Open MPI's own call takes no lock.

**Fix.** The variable is read only while some thread has set it.

**Cost.** None.

**Test.** The case of this name.
