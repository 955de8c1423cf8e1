# A collective write succeeded without its data after a loss

**How it showed.** A second after rank 0 had died, the survivors called `MPI_File_write_at_all`. At one it succeeded, so did the close, and the data was not in the file. The other two crashed.

**Found by.** A tester of the client libraries.

**Cause.** Open MPI gathers the data at a few ranks, ignores the failures of those messages, and goes on with unset values. Only a communicator's own collectives were checked.

**Fix.** Over Orrery each rank writes its own part, with Open MPI's component `individual`, so a loss during the call can't harm the data. A new component, `src/mpi/io`, fails a file's
collectives if its communicator is broken, or breaks under them. Open MPI drops the error of a close, so that function is redirected.

**Cost.** No collective buffering over Orrery: many small interleaved parts become as many system calls. That was not measured.

**Test.** `tests/cases/mpi-file-write-succeeds-without-its-data-after-a-loss`, and `MpiSurvivors.GetErrorsAndFinalizeInTime/file_killed`.
