#!/bin/bash
# Bug: Over Orrery, two ranks on two machines append to a file with MPI_File_write_shared, and one is stopped. The survivor's write hangs for as long as the stop lasts.
# Promise: docs/mpi.md, After a loss: collective calls on a file fail, and "the other calls on the file go on working". Contract 4: "It never hangs", and C32.
# Cause: Open MPI's sharedfp/lockedfile guards the pointer with a blocking lock on a side file, which the lost rank still holds. src/mpi/io/checks.cpp doesn't cover it.
# The stop must fall into the lock, so twelve jobs try. With CONTROL=1 they call MPI_File_write_at, and the case passes.
. "$(dirname "$0")/../../lib.sh"
mpi_program shared.c -w -pthread
for ((try = 0; try < 12; ++try)); do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 20 "$orrery" run --mpi-transport orrery --on-failure continue --machines 2 --ranks-per-machine 1 \
    -- "$work/shared" "$work/file$try" stop $((100000 + 1013 * try)) ${CONTROL:+control} < /dev/null > "$work/out$try" 2>&1 &
  sleep 0.6
done
wait
hung=$(cat "$work"/out* | grep -c "still in its write")
((hung == 0)) || broken "in $hung of 12 jobs the survivor's write had not returned 7 s after the stop"
(($(cat "$work"/out* | grep -c "went on") == 12)) || cannot "not every survivor reported"
held "all 12 survivors went on"
