# Making a window hung beside a cut

**How it showed.** On the default path under `--on-failure continue`, machines 1 and 2 were cut apart. Rank 1 got an error from a window, and gave up. Rank 0, at neither end, then waited for ever in `MPI_Win_allocate`.
In a plain loop of windows with a cut at a random moment, 19 of 60 jobs hung.

**Found by.** A tester of the MPI components.

**Cause.** A rank knew only of its own losses, and counted on every member coming to the making. Over Orrery the two ends of a cut tell the other ranks, but on the default path nothing did.

**Fix.** When a rank's windows give up one that may be alive, its lookout tells all the others, also those that have had no window yet. The making of a window fails if one member has given up another.

**Cost.** Each end of a cut sends a message to every rank. Nothing was measured.

**Test.** `tests/cases/mpi-making-a-window-hangs-beside-a-cut`.
