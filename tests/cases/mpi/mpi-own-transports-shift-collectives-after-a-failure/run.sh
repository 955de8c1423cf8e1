#!/bin/bash
# Bug: With `--mpi-transport open-mpi` and `MPI_ERRORS_RETURN`, the others don't hear of a collective that fails at one member by itself. Its next
#   call completes their earlier one, with `MPI_SUCCESS` and the wrong values.
# Found by: the author of a related fix, a model.
# Promise: Right answers under `orrery run`. docs/mpi.md promises an error at every member only over Orrery.
# Cause: The notice of a failed or skipped collective goes through Orrery's messaging component, which is not in use there.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 30 "$orrery" run --mpi-transport open-mpi --ranks-per-machine 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "an allreduce succeeded with a term of another call"
(($(grep -c ^through "$work/job") == 2)) || broken "a member hung or crashed"
held "no two calls were mixed"
