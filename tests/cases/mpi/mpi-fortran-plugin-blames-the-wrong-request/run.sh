#!/bin/bash
# Bug: A program loads its Fortran code after MPI_Init, as an interpreter does with a module. MPI_Waitany there reports a dead rank's receive with the
#   index of a live rank's request. The fix of mpi-waits-in-fortran-blame-the-wrong-request has left that.
# Found by: the independent test of the fixes to MPI's waits and collectives, by a model.
# Promise: docs/mpi.md, After a loss: "Every wait and test reports a failed request, and frees it even if it is persistent, in C and in Fortran."
# Cause: `mend_fortran_waits` runs once, in MPI_Init, and does nothing unless libmpi_mpifh is loaded by then.
#   With CONTROL=1 the code is loaded before MPI_Init.
. "$(dirname "$0")/../../lib.sh"
command -v gfortran > /dev/null || lacks "gfortran"
mpi_program case.c -w
mpif90 -shared -fPIC "$here/plugin.f90" -o "$work/plugin.so" || cannot "plugin.f90 does not compile"
when=late
[ -z "${CONTROL:-}" ] || when=early
said=$(timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/case" "$work/plugin.so" $when 2> "$work/job" < /dev/null)
[ "$said" = "failed: request 2" ] || broken "request 2 is the dead rank's, and MPI_Waitany said: $said"
held "$said"
