#!/bin/bash
# Bug: Over Orrery, a survivor that has had its error from a window's call gets another from MPI_Finalize.
# Promise: docs/mpi.md, After a loss: MPI_Finalize fails "only if no other call has reported a loss" (P22).
# Cause: fence in src/mpi/pml/farewell.cpp asks only Messenger::failures, and the windows' errors aren't counted there.
# With CONTROL=1 a receive reports the loss too, and the case passes.
. "$(dirname "$0")/../../lib.sh"
mpi_program told.c -w
for call in fence request; do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport orrery --on-failure continue --machines 2 --ranks-per-machine 1 \
    -- "$work/told" $call ${CONTROL:+control} < /dev/null > "$work/out" 2>&1
  grep -q "^the call failed" "$work/out" && grep -q "^finalize" "$work/out" || cannot "the survivor did not report"
  grep -q "^finalize gave 0" "$work/out" || broken "the $call had reported the loss, and $(grep '^finalize' "$work/out")"
done
held "MPI_Finalize succeeded"
