# A collective read counted words past the end of the file

**How it showed.** Four ranks asked for 5 words where each had 3. `MPI_File_read_all`, `MPI_File_read_at_all` and `MPI_File_read_ordered` all reported 5. Over Orrery the first did. It was listed as Open MPI's `read_all_past_end`.

**Found by.** The audit of 99c9612.

**Cause.** Open MPI's aggregators report the count that was asked for. Its `MPI_File_read_all` also ends by setting that count, whichever component has read.

**Fix.** The launcher [leaves out the aggregators](mpi-collective-writes-mix-in-atomic-mode.md), and `src/mpi/io/repairs.cpp` has its own outer layer of `MPI_File_read_all`.

**Cost.** None beyond that of the aggregators.

**Test.** `tests/cases/mpi-collective-read-counts-past-the-end`.
