# Collective writes mix in atomic mode

**How it showed.** Four ranks write the same 16 KB through a view with holes, by `MPI_File_write_at_all` in atomic mode. MPI wants the file to hold the data of one of them. On the default path it held a mix of all four, in 80 of 80 reads after a barrier, in 3 of 3 jobs. Two ranks did not show it in one job. It is no regression: a plain `mpirun` does the same, and aff032d left this gap.

**Found by.** A tester of the fixes to MPI's files.

**Cause.** It seems that Open MPI's aggregators merge the ranks' pieces in no fixed order, before any lock is taken.

**Fix.** The launcher sets `OMPI_MCA_fcoll=individual` on the default path too. Each rank then writes its own part under one lock. Choosing it only for atomic mode would have left
the aggregators' [wrong counts](mpi-collective-read-counts-past-the-end.md).

**Cost.** No collective buffering on the default path: many small interleaved parts become as many system calls. Four ranks that interleave 256 KB each word by word take 350 ms instead of 266.
With blocks of 4 MB they take 6 ms instead of 14. Those are medians of three, on a local disk of a busy host. A parallel file system may lose much more.

**Test.** `tests/cases/mpi-collective-writes-mix-in-atomic-mode`.
