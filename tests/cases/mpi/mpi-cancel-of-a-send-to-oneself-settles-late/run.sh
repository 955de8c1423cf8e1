#!/bin/bash
# Bug: Over Orrery, a rank cancels a synchronous send to itself, and MPI_Request_get_status finds it unfinished. As mpi4py's tests do, it
#   then receives the message. That hangs, since the cancel takes effect in the meantime. Under a plain mpirun the program ends.
# Promise: docs/mpi.md: `orrery run` starts an Open MPI program unchanged.
# Cause: MPI_Cancel only posted the recall, which the rank answered in some later call (src/mpi/pml/messenger.cpp).
. "$(dirname "$0")/../../lib.sh"
mpi_program cancel.c
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 90 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
  -- "$work/cancel" < /dev/null > "$work/said" 2>&1
status=$?
grep -q "MPI runs over Orrery" "$work/said" || cannot "the job did not start"
((status == 0)) || broken "the job ended with $status: $(grep -m1 '^wrong' "$work/said")"
held "every cancel of a send to oneself was decided when MPI_Cancel returned"
