#!/bin/bash
# Bug: A correct MPI_Neighbor_alltoallw in Fortran fails with MPI_ERR_TYPE if a rank has more neighbours than its communicator has members, as in a
#   three-dimensional grid of two ranks. It is the same with mpi_f08, and under a plain mpirun.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: false error
# Takes: plain use
# Promise: docs/mpi.md: "collectives take any datatype". Row P35: they are right "among neighbours".
# Cause: Open MPI 4.1's `ompi_neighbor_alltoallw_f` converts as many datatypes as the communicator has members, so the C function reads past the ends of both
#   arrays on the heap. Orrery wraps only the Fortran waits.
#   With CONTROL=1 the same exchange is an MPI_Neighbor_alltoallv.
. "$(dirname "$0")/../../lib.sh"
command -v gfortran > /dev/null || lacks "gfortran"
mpif90 "$here/case.f90" -o "$work/case" || cannot "case.f90 does not compile"
form=w
[ -z "${CONTROL:-}" ] || form=v
said=$(timeout -k 2 50 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/case" $form 2> "$work/job" < /dev/null | sort | xargs)
[[ $said == *ready* ]] || cannot "the job did not start: $(cat "$work/job")"
[ "$said" = "ready ready right right" ] || broken "the ranks said: $said. $(grep -m 1 -i signal "$work/job")"
held "both ranks have their neighbours' numbers"
