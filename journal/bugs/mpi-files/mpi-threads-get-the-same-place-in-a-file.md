# Two threads got the same place in a file

**How it showed.** Over Orrery, one thread appended with `MPI_File_write_shared` while another was in `MPI_File_write_ordered`. One record overwrote the other, and both calls succeeded.

**Found by.** A review of [the fix for the shared pointer's hang](mpi-shared-file-pointer-hangs-behind-a-stopped-rank.md), which caused it.

**Cause.** Open MPI's collective calls move the pointer under the file's mutex. Orrery's own calls didn't take that, and the system's lock doesn't keep threads apart.

**Fix.** They take it.

**Cost.** None beyond Open MPI's own.

**Test.** `tests/cases/mpi-threads-get-the-same-place-in-a-file`.
