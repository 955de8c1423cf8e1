#!/bin/bash
# Bug: With `--mpi-transport open-mpi`, if `MPI_Win_create` is refused at one member, its next one completes the others' earlier one, so they
#   access the wrong memory with `MPI_SUCCESS`. Without a next one, they hang.
# Found by: the independent test of the fixes for Open MPI's own transports, by a model.
# Promise: docs/mpi.md: a collective that is refused at only some members, the making of a window included, fails at all or ends the job.
# Cause: `select` in osc/component.cpp enters the collective only over Orrery, so the Supervisor never sees that the others have passed the call.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 10 "$orrery" run --mpi-transport open-mpi --ranks-per-machine 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "a window was made of two different calls"
(($(grep -c ^through "$work/job") == 2)) || grep -q "refused at only some" "$work/job" || broken "a member hung or crashed"
held "no two calls were mixed"
