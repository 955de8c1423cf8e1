#!/bin/bash
# Bug: MPI_Pack_external_size says 32 B for four longs, but MPI_Pack_external makes 16. Unlike MPI_Pack_size it is exact, so programs find their records
#   by it, and then misplace them. The same goes for any type with a long in it. A plain mpirun has it too. It is the rest of mpi-external32-misplaces-longs-in-a-file.
# Found by: the independent test of MPI, by a model.
# Kind: wrong answer (minor)
# Takes: plain use
# Promise: docs/mpi.md: "In external32 a long takes 4 B"; MPI-3.1, 4.3.
# Cause: src/mpi/hook/external32.cpp wraps packing and unpacking, but not ompi_datatype_pack_external_size. io::external32_size has the answer.
# Control: MPI_LONG_LONG.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 40 "$orrery" run --machines 1 --ranks-per-machine 1 -- "$work/ranks" "${CONTROL:-0}" < /dev/null > "$work/out" 2>&1
read -r _ size end < <(grep '^sizes' "$work/out") || cannot "the job did not finish"
((size == end)) || broken "the size is $size B, but $end B were packed"
held "the size is $size B, as packed"
