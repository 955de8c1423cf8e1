#!/bin/bash
# Bug: Over Orrery, one thread appends with MPI_File_write_shared while another is in MPI_File_write_ordered. Both get the same place, and one record is lost.
# Promise: docs/mpi.md: `orrery run` starts "an Open MPI program unchanged". A plain mpirun gets it right.
# Cause: Orrery's calls on the shared pointer didn't take the file's mutex, which Open MPI's collective ones rely on.
. "$(dirname "$0")/../../lib.sh"
mpi_program append.c -w -pthread -rdynamic
said=$(OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
  -- "$work/append" "$work/file" < /dev/null) || broken "the job ended with $?"
[[ $said == *interleaved* ]] || cannot "the second thread did not start"
length=$(stat -c %s "$work/file")
((length == 12)) || broken "the file has $length of 12 bytes"
held "all three records are in the file"
