#!/bin/bash
# Bug: A program gives MPI_Dist_graph_create_adjacent MPI_PROC_NULL for a neighbour. Over Orrery, MPI_Neighbor_allgather and its like then report a
#   loss at that rank, and the others wait for it for ever. Under a plain mpirun they crash.
# Promise: docs/mpi.md: "A communicator that has lost nobody doesn't fail".
# Cause: Open MPI's blocking collectives pass that neighbour on to the messaging component, which took the refusal of such a rank for a loss.
. "$(dirname "$0")/../../lib.sh"
mpi_program line.c -w
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport orrery --machines 1 --ranks-per-machine 3 -- "$work/line" < /dev/null > "$work/said" 2>&1
status=$?
grep -q "MPI runs over Orrery" "$work/said" || cannot "the job did not start"
((status == 0)) || broken "the job ended with $status: $(grep -m1 '^wrong' "$work/said")"
held "each collective left out the null neighbour"
