# MPI_Init hung when a rank had ended before it

**How it showed.** One rank exited with 0 before `MPI_Init`, as a wrapper script may. The others waited there for ever, and the launcher said nothing. A crash
under `continue` did the same.

**Found by.** The audit of 99c9612.

**Cause.** libpmix passes a fence on only once every local rank has entered it, and was never told that one had gone. The launcher broke fences only when all of
a machine's ranks were over.

**Fix.** A machine stops the job once one of its ranks is over without ever having connected to PMIx, and another has connected, in either order. That holds
under every policy, as MPI can't begin without all its ranks. A rank that `restart` brings back is not over.
The machine also breaks the job's fences at once, so that `MPI_Init` fails elsewhere even if none of its own ranks ever connects.

**Cost.** A job in which only some ranks of a machine use PMIx, and never fence, is stopped too if one of the others ends first.

**Test.** `PmixServer.ARankThatEndsBeforeMpiInitLeavesNobodyWaitingThere`, and `tests/cases/mpi-init-hangs-when-a-rank-exits-first`.
