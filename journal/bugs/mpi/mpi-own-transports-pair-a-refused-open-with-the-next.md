# On Open MPI's own transports, a refused MPI_File_open pairs with the next one

**How it showed.** With `--mpi-transport open-mpi`, if `MPI_File_open` refuses a bad argument at one member, the others don't hear of it. That member's next opening completes their earlier one with `MPI_SUCCESS`, even if it names another file.

**Found by.** The independent test of the fixes for Open MPI's own transports, by a model.

**Cause.** `watch_calls` in hook/component.cpp calls `io::watch_refusals` only over Orrery.

**Fix.** None has been tried.

**Test.** The case of this name, which is expected to fail.
