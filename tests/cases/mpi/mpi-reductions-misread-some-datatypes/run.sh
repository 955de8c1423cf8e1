#!/usr/bin/env bash
# Bug: On both transports, reductions gave wrong values for MPI_UNSIGNED_LONG, MPI_OFFSET, MPI_REAL16, MPI_COMPLEX32 and a one-byte type from MPI_Type_create_f90_integer.
# Promise: A correct MPI program gets right answers under `orrery run`.
# Cause: Open MPI's tables of operators take those for types of the same size with another sign or format.
# Fix: The component in src/mpi/op.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-programs/everywhere.sh"
hosts 1
mpi_program operators.cpp -O0
(cd "$work" && mpif90.openmpi "$here/kinds.f90" -o kinds) || cannot "kinds.f90 does not compile"
expect_right_everywhere 4 "$work/operators"
expect_right_everywhere 2 "$work/kinds"
held "every operator was right on every datatype, in 13 kinds of call"
