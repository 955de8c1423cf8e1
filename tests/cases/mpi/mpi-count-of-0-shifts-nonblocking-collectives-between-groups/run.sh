#!/bin/bash
# Bug: If one member wrongly gives a nonblocking collective on an intercommunicator a count of 0, its next call completes the others' earlier one,
#   with `MPI_SUCCESS` and the wrong values.
# Found by: the author of a related fix, a model.
# Promise: docs/mpi.md: members that disagree on a length get an error.
# Cause: The messages of nonblocking collectives don't say which call they belong to.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 30 "$orrery" run --machines 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "an allreduce succeeded with a term of another call"
(($(grep -c ^through "$work/job") == 2)) || broken "a member hung or crashed"
held "no two calls were mixed"
