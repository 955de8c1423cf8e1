#!/bin/bash
# Bug: A program loads its Fortran code after MPI_Init with RTLD_DEEPBIND, which keeps a plugin's symbols apart from its host's. MPI_IN_PLACE is then taken
#   for an ordinary buffer: an allreduce of 21 and 21 succeeds with 0. Under a plain mpirun, and with --mpi-transport open-mpi, it gives 42.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: wrong answer
# Takes: plain use
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged". Row P35: collectives are right in place.
# Cause: Since db1054b8, `keep_bindings_loaded` in src/mpi/pml/fortran_waits.cpp loads libmpi_mpifh in every MPI_Init. That binds it to libmpi's copies of
#   the common blocks by whose addresses it knows MPI_IN_PLACE, MPI_BOTTOM and MPI_STATUS_IGNORE. The plugin passes its own copies, to which the library
#   would have been bound as the plugin's dependency.
#   With CONTROL=1 the plugin is loaded before MPI_Init.
. "$(dirname "$0")/../../lib.sh"
command -v gfortran > /dev/null || lacks "gfortran"
mpi_program case.c -w
mpif90 -shared -fPIC "$here/plugin.f90" -o "$work/plugin.so" || cannot "plugin.f90 does not compile"
when=late
[ -z "${CONTROL:-}" ] || when=early
said=$(timeout -k 2 50 "$orrery" run --machines 1 --ranks-per-machine 2 -- "$work/case" "$work/plugin.so" $when 2> "$work/job" < /dev/null | xargs)
[ -n "$said" ] || cannot "the job gave no sums: $(cat "$work/job")"
[ "$said" = "42 42" ] || broken "the sums of 21 and 21 succeeded with: $said"
held "both sums are 42"
