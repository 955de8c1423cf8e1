#!/bin/bash
# Bug: After a loss, an unrelated error on MPI_COMM_SELF still counts as its report: MPI_File_open of a path through a plain file (ENOTDIR), or with
#   TRIGGER=window an MPI_Win_allocate that is too large. MPI_Send and MPI_Finalize then both succeed, though the receiver was killed.
#   It is the rest of mpi-unrelated-error-hides-a-later-loss-from-finalize.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: a success that is not one (minor)
# Takes: one fault
# Promise: docs/mpi.md, After a loss: MPI_Finalize fails "if no other call has reported a loss".
# Cause: report_error (src/mpi/pml/reports.cpp) calls Messenger::note_error for any MPI_ERR_OTHER on a file, and for any error of a collective.
#   That asks only whether any rank of the job is lost, not whether the call's communicator has one.
# Control: no such call.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
trigger=${TRIGGER:-open}
[ "${CONTROL:-0}" = 0 ] || trigger=none
timeout -k 2 40 "$orrery" run --on-failure continue --machines 2 --ranks-per-machine 1 -- "$work/ranks" "$trigger" "$work/ranks/input" < /dev/null > "$work/out" 2>&1
read -r _ sent ended < <(grep '^outcomes' "$work/out") || { cat "$work/out"; cannot "the job did not finish"; }
((sent != 0 || ended != 0)) || broken "MPI_Send and MPI_Finalize both succeeded"
[ -n "${TRIGGER:-}${CONTROL:-}" ] || TRIGGER=duplicate bash "$here/run.sh" "$checkout" || exit
held "MPI_Finalize gave $ended"
