# Atomic mode tears reads

**How it showed.** After `MPI_File_set_atomicity(file, 1)`, which succeeds, 6 to 48 of 50 reads through a view with holes saw part of another rank's write. That happened in 3 of 3 jobs on each path, and under a plain `mpirun`.

**Found by.** A tester of MPI's files.

**Cause.** It seems that Open MPI's `ompio` takes no lock for atomic mode on a local file system.

**Fix.** None yet. No read was torn with `OMPI_MCA_io=romio321`, nor over Orrery with `OMPI_MCA_fs_ufs_lock_algorithm=2`, in one job each. So a fix could turn on the locks of `src/mpi/io/data_lock.cpp` with the mode.

**Cost.** None.

**Test.** `tests/cases/mpi-atomic-mode-tears-reads`, which is marked as open.
