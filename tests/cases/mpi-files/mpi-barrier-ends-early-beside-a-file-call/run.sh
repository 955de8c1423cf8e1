#!/bin/bash
# Bug: Over Orrery, MPI_Barrier returns before another rank has entered it, if a second thread calls MPI_File_set_view on a file that was opened on that communicator.
# Promise: docs/mpi.md: a collective that succeeds has the right result (P20). MPI lets threads use a file and its communicator at once, and mpirun gets this right.
# Cause: checked_after_barrier in src/mpi/io/checks.cpp runs its barrier on file->f_comm, which is the program's own communicator, not the file's duplicate. The two barriers match each other.
# With CONTROL=1 the thread calls MPI_File_set_size, and the case passes.
. "$(dirname "$0")/../../lib.sh"
mpi_program barrier.c -w -pthread
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 25 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
  -- "$work/barrier" "$work/file" ${CONTROL:+control} < /dev/null > "$work/out" 2>&1
grep -q "^left early" "$work/out" && broken "rank 0 $(grep '^left' "$work/out"), though rank 1 came after 2 s"
grep -q "^left in time" "$work/out" || cannot "rank 0 did not report"
held "rank 0 $(grep '^left' "$work/out")"
