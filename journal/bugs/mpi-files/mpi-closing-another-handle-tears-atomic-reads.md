# Closing another handle tore reads in atomic mode

**How it showed.** With no fault, one rank wrote and one read through a view with holes, while another thread only opened and closed the same file. Between 94 and 991 reads in 2 s were torn, in 9 of 9 jobs.

**Found by.** A tester of MPI's files.

**Cause.** The lock was the process's, and a process loses those when it closes any descriptor of the file.

**Fix.** In atomic mode the lock belongs to the handle (`F_OFD_SETLK`). Such a lock conflicts with the program's own, so it [goes around those](mpi-write-hangs-behind-the-ranks-own-lock.md).
Those bytes are then only as safe as the program's lock: it must not give that up, or close a descriptor, in the middle of its own access.

**Cost.** None is known.

**Test.** `tests/cases/mpi-closing-another-handle-tears-atomic-reads`.
