# An atomic write waited for another rank's own lock

**How it showed.** Rank 0 locked a file with `lockf`, and kept the lock until both ranks had written in atomic mode. Rank 1's write never ended. Under a plain `mpirun` it does.

**Found by.** The developer, while fixing [the same for a rank's own lock](mpi-write-hangs-behind-the-ranks-own-lock.md).

**Cause.** [Atomic mode](mpi-atomic-mode-tears-reads.md) locks the bytes that it accesses, and the system has only one kind of such locks for the library and the program. Open MPI takes none, and tears reads.

**Fix.** The members of a handle first lock the same range in the side file of its shared pointer, which the program doesn't know. That keeps them apart, so the lock on the data goes around other processes' locks.
It must not go around that of another handle. So each first locks an image of its range beyond the data, its turn, and whatever is in its way after that is a program's.

Where Open MPI locks too, as on NFS, an access still waits, as it does under `mpirun`. It also waits [if there is no side file](mpi-atomic-write-waits-where-no-side-file-can-be-made.md).

**Cost.** Seven more system calls for each access in atomic mode, which was not timed. Accesses past the first terabyte share one turn.
Handles that were opened separately are [not kept apart](mpi-separate-openings-tear-reads-under-a-lock-on-the-whole-file.md) while a program's lock reaches to the end of all offsets, and so covers the turns. MPI asks for atomicity only among the members of one opening.

**Test.** The case of this name. It also reads in the middle of a write, under several kinds of lock.
