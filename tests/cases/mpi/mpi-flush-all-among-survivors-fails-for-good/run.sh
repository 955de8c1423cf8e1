#!/bin/bash
# Bug: A rank has had an error from an epoch with a dead rank, and has closed that epoch. In each later epoch, which has only a survivor, MPI_Win_flush_all fails.
# Promise: docs/mpi.md, Windows: "a call that needs the lost rank fails", "and the survivors go on among themselves". Contract 4: peers that were not involved carry on.
# Cause: Origin::take_error never clears the error of a lost target, and Origin::mark_all includes every target that has one (src/mpi/osc/origin.cpp).
# With CONTROL=1 the program is the same, but its flushes name rank 1, and the case passes.
. "$(dirname "$0")/../../lib.sh"
mpi_program flush.c
for path in open-mpi orrery; do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 12 "$orrery" run --mpi-transport $path --on-failure continue --machines 3 --ranks-per-machine 1 \
    -- "$work/flush" ${CONTROL:+control} < /dev/null
done > "$work/out" 2>&1
cat "$work/out"
(($(grep -c "^survivors" "$work/out") == 6)) || cannot "a job did not finish"
good=$(grep -c "lock 0 put 0 flush 0 unlock 0" "$work/out")
((good == 6)) || broken "$((6 - good)) of 6 epochs between survivors had an error"
held "the survivors went on"
