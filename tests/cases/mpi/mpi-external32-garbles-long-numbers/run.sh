#!/usr/bin/env bash
# Bug: On both transports, MPI_Pack_external garbled every long double and MPI_REAL16, and their complex types. MPI_Unpack_external gave other values back.
# Promise: A correct MPI program gets right answers under `orrery run`.
# Cause: Open MPI converts them from binary128 to the x87 format in both directions, and takes MPI_REAL16 for a long double.
# Fix: src/mpi/hook/external32.cpp.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-programs/everywhere.sh"
hosts 1
mpi_program external.cpp
expect_right_everywhere 2 "$work/external"
held "all had the standard's bytes and came back unchanged"
