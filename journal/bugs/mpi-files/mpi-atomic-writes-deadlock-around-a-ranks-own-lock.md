# Atomic writes deadlocked around a rank's own lock

**How it showed.** With Open MPI set to lock files as it does on NFS, rank 0 locked some bytes with `fcntl`, and rank 1's write in atomic mode waited for them. Rank 0 then wrote there, and would have given up its lock.
Neither write ended. Under a plain `mpirun` both do, unless the lock is of the kind `F_OFD_SETLK`.

**Found by.** A review of [the fix that passes a program's locks](mpi-atomic-write-waits-for-another-ranks-own-lock.md), which brought the first cause.

**Cause.** Rank 1 kept its lock in the side file while it waited for the program's. Besides, a rank [gives way to a waiter](mpi-readers-starve-a-write-in-atomic-mode.md) for as long as the bytes are locked, and its own `F_OFD_SETLK` lock counted.

**Fix.** The side file is locked only by those who pass a program's locks. The members agree on that at the opening, since a file may be on NFS for only some of them.
A handle gives way only while another has the turn.

**Cost.** If the file needs locks at one member, all of them wait for a program's lock. This was not tried on a real NFS.

**Test.** The case of the same name.
