#!/bin/bash
# Bug: MPI_Comm_disconnect succeeds though a member was killed without calling it, and without receiving its message. MPI_Finalize then takes the loss for
#   reported, and succeeds too. No call ever tells the survivor.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: wrong answer
# Takes: one fault
# Promise: docs/mpi.md, After a loss: a collective on a communicator that has the rank fails "for good, at every member", and MPI_Finalize fails "if no
#   other call has reported a loss" (rows P20, P22). MPI_Comm_disconnect is collective, and waits for all pending communication.
# Cause: Open MPI's MPI_Comm_disconnect ignores the result of its barrier. Messenger::end has counted that failure all the same, and bid_farewell in
#   src/mpi/pml/farewell.cpp takes any count above 0 for a report.
# Fix: Redirect MPI_Comm_disconnect as MPI_File_close is, and count a loss as told only where an error reaches the program.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(timeout -k 2 40 "$orrery" run --on-failure continue --machines 2 --ranks-per-machine 1 -- "$work/ranks" "${CONTROL:-0}" < /dev/null)
[[ $said == results:* ]] || cannot "the job gave no verdict"
[ "$said" != "results: 0 0 0" ] || broken "MPI_Send, MPI_Comm_disconnect and MPI_Finalize all succeeded beside a killed rank"
held "a call reported the loss; $said"
