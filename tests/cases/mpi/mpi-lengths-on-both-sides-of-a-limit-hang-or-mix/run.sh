#!/bin/bash
# Bug: One member gives a blocking collective of MPI a wrong length, on the other side of a limit by which the call is routed. The members wait for
#   each other for ever, or a later call completes the earlier one with `MPI_SUCCESS` and the wrong values.
# Found by: the author of the routing, a model. The wrong values were seen in the course of the fix.
# Promise: docs/mpi.md: members that disagree on a length get an error.
# Cause: Each member chooses between messages and one of Orrery's collectives by its own length, and the two never meet.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 60 "$orrery" run --machines 3 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "a collective succeeded with the values of another call"
(($(grep -c ^through "$work/job") == 3)) || broken "a member hung or crashed"
held "no call hung, and no two were mixed"
