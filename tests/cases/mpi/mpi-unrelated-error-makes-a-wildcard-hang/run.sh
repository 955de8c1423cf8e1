#!/bin/bash
# Bug: If a call that involves no other rank gives MPI_ERR_OTHER or MPI_ERR_INTERN on a communicator after a member's loss, that counts as the report of the
#   loss. A receive from any source then waits for the dead rank for ever. MPI_Comm_call_errhandler does it, which even returns MPI_SUCCESS,
#   and so does MPI_Comm_delete_attr of an attribute that isn't set (TRIGGER=attribute).
# Found by: the independent test of MPI, by a model.
# Kind: hang
# Takes: one fault
# Promise: docs/mpi.md, After a loss: a receive from MPI_ANY_SOURCE fails once, unless "a call that named this rank, or a collective" has reported the loss.
# Cause: report_error (src/mpi/pml/reports.cpp) calls note_report with a collective's tag for those two codes, whichever call it was.
# Control: no such error.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
trigger=${TRIGGER:-call}; [ "${CONTROL:-0}" = 0 ] || trigger=none
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 15 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/ranks" $trigger < /dev/null > "$work/out" 2>&1
grep -q '^receiving' "$work/out" || { cat "$work/out"; cannot "the job did not start"; }
said=$(grep '^received' "$work/out") || broken "the receive was still waiting over 10 s after the death"
held "the receive ended: $said"
