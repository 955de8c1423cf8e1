#!/bin/bash
# Bug: With `--mpi-transport open-mpi`, if `MPI_File_open` refuses a bad argument at one member, the others don't hear of it. That member's next opening completes their earlier one
#   with `MPI_SUCCESS`, even if it names another file.
# Found by: the independent test of the fixes for Open MPI's own transports, by a model.
# Promise: docs/mpi.md: a collective that is refused at only some members, the opening of a file included, fails at all or ends the job.
# Cause: `watch_calls` in hook/component.cpp calls `io::watch_refusals` only over Orrery.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../../common/refused-open/ranks.c
touch "$work/first" "$work/second"
timeout -k 2 30 "$orrery" run --mpi-transport open-mpi --machines 2 -- "$work/ranks" "$work/first" "$work/second" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "the opening of one file was completed by that of another"
(($(grep -c ^through "$work/job") == 2)) || grep -q "refused at only some" "$work/job" || broken "a member hung or crashed"
held "no two openings were mixed"
