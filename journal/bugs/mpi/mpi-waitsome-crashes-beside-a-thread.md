# MPI_Waitsome crashed beside another thread

**How it showed.** On a busy host, 3 of 170 jobs of [another case](mpi-waitall-swallows-failures-beside-a-thread.md) died, of SIGSEGV or of an assertion in `pthread_mutex_lock`. All were in `MPI_Waitsome`, for receives from a rank that had died.

**Found by.** A run of the existing cases, by a model.

**Cause.** Open MPI hangs one object on the waiter's stack into all the requests. A thread that ends a request takes the pointer out, and then uses it. The waiter returns once the first such use is over, so a second finds another frame there. Each failed request signals anew, which makes that likely.

**Fix.** Over Orrery with threads, `MPI_Waitany` and `MPI_Waitsome` poll until a request is over, and give Open MPI only what has ended. On Open MPI's own transports they do so [where a window's request is among them](mpi-waitall-hangs-on-a-failed-get-on-own-transports.md).

**What failed.** A case that looked for stray stores into the stack held in 3 of 3 runs of 5 s without the fix. The one that was kept holds the other thread up where it locks the mutex.

**Cost.** Each thread in such a wait polls and yields, where all but one used to sleep.

**Test.** The case of this name.
