#!/bin/bash
# Bug: MPI_Win_fence is refused at only some members. The others wait, and their fence succeeds with those members' next one.
# Found by: a search for other calls like MPI_File_set_size, by a model.
# Promise: docs/mpi.md, Windows: a fence that is refused at only some members fails at all.
# Cause: Nothing told the others.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program case.c
timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" --machines 2 --ranks-per-machine 2 -- "$work/case" > "$work/job" 2>&1 < /dev/null
! grep ^wrong "$work/job" || broken "a fence had a wrong outcome"
(($(grep -c ^through "$work/job") == 4)) || broken "a member hung or crashed: $(tail -n 3 "$work/job")"
held "no two fences were mixed"
