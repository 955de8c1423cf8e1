#!/bin/bash
# Bug: A read of MPI_LONG_INT in external32 that meets the end of the file between the long and the int stores only 6 of the long's 8 bytes.
#   Derived types, also those made of MPI_LONG_INT, are right.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: wrong answer (very minor)
# Takes: plain use
# Promise: docs/mpi.md, Files: "A read that meets the end of the file counts what was there, and leaves the rest of the buffer alone."
# Cause: count_in_memory (src/mpi/io/representation.cpp) gets MPI_UNDEFINED for half an MPI_2INT and scales 4 B by 12/8. UnreadRest::restore then
#   puts back all from byte 6.
# Control: the file has the whole pair.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 40 "$orrery" run --machines 1 --ranks-per-machine 1 -- "$work/ranks" "${CONTROL:-0}" "$work/file" < /dev/null > "$work/out" 2>&1
read -r _ value < <(grep '^read' "$work/out") || cannot "the job did not finish"
((value == 5)) || broken "5 was read as $value"
held "5 was read"
