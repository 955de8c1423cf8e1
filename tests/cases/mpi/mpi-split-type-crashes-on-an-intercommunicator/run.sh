#!/bin/bash
# Bug: `MPI_Comm_split_type` crashes on an intercommunicator, as it does under `mpirun`.
# Found by: a tester of the MPI components, a model.
# Promise: docs/mpi.md: `orrery run` starts an Open MPI program unchanged.
# Cause: Open MPI makes an allreduce in place there, which an intercommunicator doesn't have.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program ranks.c
timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" --machines 2 --ranks-per-machine 3 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
(($(grep -c ^right "$work/job") == 6)) || broken "a member crashed, or got a wrong communicator"
held "each machine's members got an intercommunicator of their own"
