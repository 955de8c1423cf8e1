# On Open MPI's own transports, a refused MPI_File_open pairs with the next one

**How it showed.** With `--mpi-transport open-mpi`, if `MPI_File_open` refuses a bad argument at one member, the others don't hear of it. That member's next opening completes their earlier one with `MPI_SUCCESS`, even if it names another file.

**Found by.** The independent test of the fixes for Open MPI's own transports, by a model.

**Cause.** `watch_calls` in hook/component.cpp calls `io::watch_refusals` only over Orrery.

**Fix.** One `count_call` serves both transports, and the calls on files are watched on both. A collective call on a file whose own communicator has broken fails, since Open MPI ignores the failures of its steps.

**Cost.** One more function in each collective call on a file.

**Test.** The case of this name.
