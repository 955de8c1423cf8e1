# An atomic write waits for another rank's own lock

**How it showed.** Rank 0 locked a file with `lockf`, and kept the lock until both ranks had written in atomic mode. Rank 1's write never ended. Under a plain `mpirun` it does.

**Found by.** The developer, while fixing [the same for a rank's own lock](mpi-write-hangs-behind-the-ranks-own-lock.md).

**Cause.** [Atomic mode](mpi-atomic-mode-tears-reads.md) locks the bytes that it accesses, and the system has only one kind of such locks for the library and the program. Open MPI takes none, and tears reads.

**Still open.** Passing the program's lock would leave the bytes under it unguarded between the other ranks. Locking a side file instead would not keep apart handles that were opened separately. Neither was built, as each turns a wait into a wrong answer.

**Test.** The case of this name, which is expected to fail.
