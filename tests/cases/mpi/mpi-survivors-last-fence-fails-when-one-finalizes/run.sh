#!/bin/bash
# Bug: After a death, the survivors make a window of their own, end its last epoch with MPI_Win_fence, and leave the window to MPI_Finalize. One of them is
#   paused for 1 s in that fence. The fence then fails with MPI_ERR_OTHER at some of them, though all have entered it and none is lost.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: false error
# Takes: a death, a harmless delay, and a window that is not freed
# Promise: docs/mpi.md, After a loss: "A communicator that has lost nobody doesn't fail". Windows: "the survivors go on among themselves".
# Cause: After a loss MPI_Finalize doesn't wait for the survivors, so the first that has passed the fence sends its `departure` at once. `Window::lose` then
#   breaks the barrier at the members that are still in its later rounds, though the leaver has done its part. dacef0ca mended that for MPI_Win_complete only.
#   With CONTROL=1 the window is freed first.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w
ending=leave
[ -z "${CONTROL:-}" ] || ending=free
said=$(timeout -k 2 50 "$orrery" run --on-failure continue --machines 4 --ranks-per-machine 1 -- "$work/case" $ending 2> "$work/job" < /dev/null | sort | xargs)
[[ $said != *failed* ]] || broken "the survivors' fence: $said"
[ "$said" = "passed passed passed" ] || cannot "no verdict: $said $(cat "$work/job")"
held "the fence passed at all survivors"
