# A sequential file with holes lost its writes

**How it showed.** With no fault, on the default path, three ranks opened a file with `MPI_MODE_WRONLY | MPI_MODE_SEQUENTIAL`, set a view with holes, and called `MPI_File_write_ordered`. Every call succeeded,
and 0 of 300 words were in the file. A plain `mpirun` does the same.

**Found by.** A tester of the latest fixes.

**Cause.** Open MPI's data sieving fails with `EBADF`, probably because it reads the holes from a descriptor that is open only for writing. The aggregator `vulcan` drops the error.

**Fix.** The launcher sets `OMPI_MCA_fbtl_posix_write_datasieving=0`.

**Cost.** A write through a view with small holes takes a system call for each piece, on both paths. That was not timed.

**Test.** `tests/cases/mpi-sequential-file-with-holes-loses-its-writes`.
