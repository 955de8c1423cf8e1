#!/bin/bash
# Bug: In external32, the status of MPI_File_write_all counts twice as many longs as were written: 10 for 5. A datatype that only contains longs gives
#   MPI_UNDEFINED or too many. A program that checks the count takes a good write for a bad one, and one that advances by it skips data.
#   A plain mpirun says 5, so this came with Orrery's mending.
# Found by: the independent test of MPI, by a model.
# Kind: wrong answer
# Takes: plain use
# Promise: docs/mpi.md, Files: "In external32 a long takes 4 B, and views, offsets, extents and the shared pointer go by that"; an unchanged program gives the same answers.
# Cause: Open MPI's mca_io_ompio_file_write_all ends by setting the status to count * size in memory. `access` in src/mpi/io/representation.cpp takes
#   that for bytes in the file and scales it up again. repairs.cpp replaces read_all for the same reason, but not write_all.
# Control: MPI_File_write.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 40 "$orrery" run --mpi-transport "${TRANSPORT:-orrery}" --machines 2 --ranks-per-machine 1 \
  -- "$work/ranks" "$work/numbers" "${CONTROL:-0}" < /dev/null > "$work/out" 2>&1
cat "$work/out"
[ "$(grep -c '^count' "$work/out")" = 2 ] || cannot "the job did not finish"
[ "$(grep -cx 'count 5' "$work/out")" = 2 ] || broken "a write of 5 longs has a $(grep -m1 '^count' "$work/out")"
held "both statuses count 5"
