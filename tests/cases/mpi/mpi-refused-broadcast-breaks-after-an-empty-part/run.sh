#!/bin/bash
# Bug: After a legal collective in which only some members have a count of 0, a call that Open MPI refuses at every member makes the communicator's
#   collectives fail for good. A refused barrier or allreduce does no harm.
# Found by: the author of a related fix, a model.
# Promise: docs/mpi.md: "Nothing breaks if Open MPI refuses the same call at every member".
# Cause: Open MPI returns unseen from the earlier call at a member with nothing to do, so the members' counts of calls differ until the next barrier
#   or allreduce. That can't be told from a member that has gone ahead.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 30 "$orrery" run --machines 2 --ranks-per-machine 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "a right allreduce failed after the refused broadcast"
(($(grep -c ^through "$work/job") == 4)) || broken "a member hung or crashed"
held "the communicator went on"
