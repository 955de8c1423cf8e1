#!/usr/bin/env bash
# Bug: On both transports, a vector whose stride is one byte backwards was laid out forwards. So the wrong bytes were sent, and a receive wrote outside its buffer.
#   An array of structs whose bounds an empty member had moved was copied without its gaps.
# Promise: A correct MPI program gets right answers under `orrery run`.
# Cause: Open MPI's opal_datatype_add takes a stride of -1 for "the default", and leaves a flag set after an empty member.
# Fix: src/mpi/hook/datatypes.cpp.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-programs/everywhere.sh"
hosts 1
mpi_program datatypes.cpp
(cd "$work" && mpif90.openmpi "$here/reverse.f90" -o reverse) || cannot "reverse.f90 does not compile"
expect_right_everywhere 2 "$work/datatypes" 2000
expect_right_everywhere 2 "$work/reverse"
held "2,000 random datatypes were right, and so was a reversed string in Fortran"
