#!/bin/bash
# Bug: One member gives a collective call on a file another flag, offset, size or mode than the rest. The others succeed or wait.
# Found by: a search for other calls like MPI_File_set_size, by a model.
# Promise: docs/mpi.md, Files: such a call fails at every member.
# Cause: Open MPI compares some of these with the root's by a broadcast, and the others not at all.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program case.c
timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" --machines 3 -- "$work/case" "$work/file" > "$work/job" 2>&1 < /dev/null
! grep ^wrong "$work/job" || broken "a call had a wrong outcome"
(($(grep -c ^through "$work/job") == 3)) || broken "a member hung or crashed: $(tail -n 3 "$work/job")"
held "each call failed at all members"
