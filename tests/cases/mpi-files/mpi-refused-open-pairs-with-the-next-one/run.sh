#!/bin/bash
# Bug: If `MPI_File_open` refuses a bad argument at one member, the others don't hear of it. That member's next opening completes their earlier one
#   with `MPI_SUCCESS`, even if it names another file.
# Found by: the author of a related fix, a model.
# Promise: docs/mpi.md: after a member fails by itself, the communicator's collectives fail at every member.
# Cause: Open MPI's refusal shows only at the error handler, which is not told the communicator.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../../common/refused-open/ranks.c
touch "$work/first" "$work/second"
timeout -k 2 30 "$orrery" run --machines 2 -- "$work/ranks" "$work/first" "$work/second" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "the opening of one file was completed by that of another"
(($(grep -c ^through "$work/job") == 2)) || broken "a member hung or crashed"
held "no two openings were mixed"
