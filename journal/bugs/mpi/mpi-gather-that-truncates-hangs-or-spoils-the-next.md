# A gather that truncated hung, or spoiled the next

**How it showed.** One rank of four gave `MPI_Gather` two words where the root took one, and errors returned. On the default path the job hung. Over Orrery the next gather succeeded with two wrong values.
Under a plain `mpirun` the job ended, and the next gather was right. With parts of 80 KB it hung there too.

**Found by.** A review of [the launcher's choice of a gather](mpi-gathers-in-a-row-fill-the-roots-memory.md).

**Cause.** Both of Open MPI's linear gathers return at the first error. In `linear_sync` the later ranks are never asked. In `basic_linear` their parts stay for the next gather.

**Fix.** Where the environment chooses one of those two, `src/mpi/coll/gather.cpp` stands in for it. It takes every part, and then gives `MPI_ERR_TRUNCATE`. Any other error still ends it at once.

**Cost.** On the default path the root takes each long part whole before it asks for the next, where Open MPI's overlapped their ends. That was not timed.

**Test.** The case of the same name.
