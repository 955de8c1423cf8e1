#!/bin/bash
# Bug: On four ranks or more, MPI_Gather of a matrix's columns gives wrong values, on both paths. MPI_Allgatherv hangs if its ranks differ in type, and
#   MPI_Allreduce and MPI_Ireduce of a type that starts far from its buffer crash. A plain mpirun does the same.
# Promise: None of Orrery's, but a program that it starts goes wrong.
# Cause: Some of the algorithms among which Open MPI chooses mishandle such types.
# Fix: The launcher chooses others. The case also makes the remaining collectives, so that a later choice harms none of them.
. "$(dirname "$0")/../../lib.sh"
mpi_program columns.c -w
for path in open-mpi orrery; do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 140 "$orrery" run --mpi-transport $path --machines 1 --ranks-per-machine 5 \
    -- "$work/columns" < /dev/null > "$work/said" 2>&1
  status=$?
  cat "$work/said"
  grep -q "MPI runs" "$work/said" || cannot "the job did not start"
  ! grep -q "^wrong" "$work/said" || broken "on the path $path, $(grep -m1 '^wrong' "$work/said")"
  ((status == 0)) || broken "on the path $path, the job ended with $status"
done
held "every collective was right on 1 to 5 ranks, on both paths"
