#!/bin/bash
# Bug: Once any call on a communicator has given MPI_ERR_OTHER or MPI_ERR_INTERN, for any reason and with nobody lost, MPI_Finalize never reports a later
#   loss. Here every call after it succeeds, MPI_Finalize too, though the receiver of a buffer-only send was killed. It takes only a refused MPI_Comm_spawn,
#   MPI_Comm_call_errhandler (TRIGGER=call; libraries report their own errors so), or MPI_Comm_delete_attr of an attribute that isn't set.
# Found by: the independent test of MPI, by a model.
# Kind: a success that is not one
# Takes: one fault
# Promise: docs/mpi.md, After a loss: MPI_Finalize fails "if no other call has reported a loss"; contract.md 4.
# Cause: report_error (src/mpi/pml/reports.cpp) takes those two codes for a loss, and Messenger::note_report then sets has_told_of_loss_ without asking
#   whether anybody is lost. The same cause as mpi-unrelated-error-makes-a-wildcard-hang.
# Control: no earlier error.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
trigger=${TRIGGER:-spawn}; [ "${CONTROL:-0}" = 0 ] || trigger=none
timeout -k 2 40 "$orrery" run --on-failure continue --machines 2 --ranks-per-machine 1 -- "$work/ranks" $trigger < /dev/null > "$work/out" 2>&1
said=$(grep '^send' "$work/out") || { cat "$work/out"; cannot "the job gave no verdict"; }
[ "$said" != "send 0, finalize 0" ] || broken "MPI_Send and MPI_Finalize both succeeded beside a killed receiver"
held "a call reported the loss: $said"
