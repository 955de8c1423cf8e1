# Atomic mode tore reads

**How it showed.** After `MPI_File_set_atomicity(file, 1)`, which succeeds, 6 to 48 of 50 reads through a view with holes saw part of another rank's write. That happened in 3 of 3 jobs on each path, and under a plain `mpirun`.

**Found by.** A tester of MPI's files.

**Cause.** Open MPI's `ompio` takes no lock for atomic mode on a local file system.

**Fix.** `MPI_File_set_atomicity` turns on the locks of `src/mpi/io/data_access.cpp`, which span all the pieces of an access. Over Orrery they fail behind a stopped rank, as on NFS. On the default path they wait.
The system's locks don't keep apart two threads of one process that use different handles. An access that Open MPI splits, as it does large collective ones, is locked part by part.

**Cost.** A barrier in that call. In atomic mode, a lock for each access, and nonblocking calls end before they return. That was not timed.

**Test.** `tests/cases/mpi-atomic-mode-tears-reads`.
