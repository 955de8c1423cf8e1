# Threads tear reads in atomic mode

**How it showed.** Two ranks have a thread for each of two files in atomic mode. On the default path, 178 to 248 of 2,400 reads saw part of the other rank's write, in 3 of 3 jobs, though docs/mpi.md says that each access takes a lock. None did over Orrery, or when the threads took turns. It is no regression: aff032d left this gap.

**Found by.** A tester of the fixes to MPI's files.

**Cause.** The system's locks belong to processes. When each process holds one file and waits for the other, `F_SETLKW` fails with `EDEADLK`, though both holders are running. A trace of one job showed that 151 times. `locked_patiently` in `src/mpi/io/data_lock.cpp` then makes the access without a lock.

**Fix.** It tries again after `EDEADLK`, as it does after `EINTR`. No thread waits for a lock while it holds one, so there is no real deadlock.
The default path has since come to [poll for its locks](mpi-readers-starve-a-write-in-atomic-mode.md), which can't give that error.

**Cost.** None.

**Test.** `tests/cases/mpi-threads-tear-reads-in-atomic-mode`.
