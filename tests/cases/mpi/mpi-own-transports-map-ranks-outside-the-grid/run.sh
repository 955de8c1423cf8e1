#!/bin/bash
# Bug: With `--mpi-transport open-mpi`, `MPI_Cart_map` and `MPI_Graph_map` give a rank for which the topology has no room its own number, and not
#   `MPI_UNDEFINED`, as under `mpirun`.
# Found by: the author of a related fix, a model.
# Promise: Right answers under `orrery run`. By MPI-3.1, 7.5.8, a process that is not in the topology gets MPI_UNDEFINED.
# Cause: Open MPI's two calls return the caller's rank and ask no component, and on these transports no call is redirected.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../mpi-cart-map-places-ranks-outside-the-grid/ranks.c
size=2
[ -z "${CONTROL:-}" ] || size=4
timeout -k 2 30 "$orrery" run --mpi-transport open-mpi --ranks-per-machine 4 -- "$work/ranks" $size > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "places lie outside their topology"
(($(grep -c ^looked "$work/job") == 4)) || broken "a member hung or crashed"
held "no place lies outside its topology"
