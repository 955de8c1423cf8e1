#!/bin/bash
# Bug: With `--mpi-transport open-mpi`, if one member wrongly gives a collective a count of 0, its next call completes the others' earlier one,
#   with `MPI_SUCCESS` and the wrong values, as under `mpirun`.
# Found by: the author of a related fix, a model.
# Promise: Right answers under `orrery run`. docs/mpi.md promises an error only over Orrery.
# Cause: Open MPI returns success for a count of 0 without asking any component or calling an error handler.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../mpi-count-of-0-at-one-member-shifts-later-collectives/ranks.c
timeout -k 2 30 "$orrery" run --mpi-transport open-mpi --ranks-per-machine 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "an allreduce succeeded with a term of another call"
(($(grep -c ^through "$work/job") == 2)) || broken "a member hung or crashed"
held "no two calls were mixed"
