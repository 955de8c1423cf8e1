#!/bin/bash
# Bug: With --mpi-transport open-mpi, MPI_Request_get_status says that an MPI_Rget from a killed rank is complete, with MPI_SUCCESS. The buffer has no data.
#   A later wait would fail, but MPI lets the program use the buffer now, and free the request.
# Found by: the independent test of MPI, by a model.
# Kind: a success that is not one
# Takes: one fault
# Promise: docs/mpi.md, Windows: "On both transports ... After a loss, a call that needs the lost rank fails"; "MPI_Request_get_status reports it and keeps it"
#   (that sentence stands under Messages over Orrery).
# Cause: take_over_waits (src/mpi/pml/waits.cpp) runs only over Orrery, and Open MPI's own call ignores a request's error.
# Control: --mpi-transport orrery.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
transport=open-mpi; [ "${CONTROL:-0}" = 0 ] || transport=orrery
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 40 "$orrery" run --mpi-transport $transport --on-failure continue --machines 2 --ranks-per-machine 1 \
  -- "$work/ranks" < /dev/null > "$work/out" 2>&1
said=$(grep '^failed\|^succeeded' "$work/out") || { cat "$work/out"; cannot "the job gave no verdict"; }
[[ $said == failed* ]] || broken "the get of 42 from a dead rank $said"
held "the get $said"
