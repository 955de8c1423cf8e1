#!/bin/bash
# Bug: MPI_T_finalize crashes if it follows MPI_Finalize, as it does under mpirun with Open MPI 4. With CONTROL=1 it comes first.
# Found by: the independent test of the clients and connectors, by a model.
# Promise: A correct MPI program gets right answers under `orrery run`. (P1)
# Cause: It closes components that MPI_Finalize has unloaded.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpi_program tool.c
for start in before within; do
  timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" --ranks-per-machine 2 -- "$work/tool" $start < /dev/null ||
    broken "the job ended with $?, with the start '$start'"
done
held "the tool interface was closed after MPI_Finalize"
