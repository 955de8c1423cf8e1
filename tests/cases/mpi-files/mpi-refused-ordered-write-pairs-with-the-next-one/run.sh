#!/bin/bash
# Bug: If `MPI_File_write_ordered` refuses a bad argument at one member, the others don't hear of it. That member's next write completes their earlier
#   one with `MPI_SUCCESS`, so the records are out of order.
# Found by: the author of a related fix, a model.
# Promise: docs/mpi.md: after a member fails by itself, the collectives fail at every member.
# Cause: Inferred: Open MPI refuses the call before it asks any component, and a refusal at a file's error handler is not counted as a skipped
#   collective.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 30 "$orrery" run --machines 2 -- "$work/ranks" "$work/records" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "a record of the second write took a place in the first"
(($(grep -c ^through "$work/job") == 2)) || broken "a member hung or crashed"
held "no two writes were mixed"
