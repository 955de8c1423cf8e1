# On Open MPI 5, a write waits for another process's lock

**How it showed.** `mpi-atomic-write-waits-for-another-ranks-own-lock` hung there.

**Found by.** The developer, by running all fixed cases of MPI on Open MPI 5.

**Cause.** Version 5 locks each range on local disks too, because its writes may sieve: they read a range, change parts and write it back. Orrery took such a file for one on NFS, and so waited for a program's locks.

**Fix.** Orrery turns that sieving off anyway. While it is off and the user has chosen no way of locking, a local file takes no locks outside atomic mode, as in version 4. On NFS the wait remains, since the lock is what keeps the machines' caches right.

**Cost.** A job under a plain `mpirun` that sieves in the same file at the same time is not kept apart from Orrery's writes, as with version 4.

**Test.** That case on Open MPI 5.
