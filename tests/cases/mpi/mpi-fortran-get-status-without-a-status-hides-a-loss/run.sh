#!/bin/bash
# Bug: A Fortran program polls a receive with MPI_Request_get_status and MPI_STATUS_IGNORE. The sender is killed, and the call says "not yet" with
#   MPI_SUCCESS for ever. It is the same with mpi_f08.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: hang
# Takes: one ordinary fault
# Promise: docs/mpi.md, After a loss: "Every wait and test reports a failed request ... in C and in Fortran. ... MPI_Request_get_status reports it and keeps it."
# Cause: Given MPI_STATUS_IGNORE, Open MPI's `ompi_request_get_status_f` sets the flag to false without calling the C function, and `Binding::call` in
#   src/mpi/pml/fortran_waits.cpp passes that argument on. So the fault is Open MPI's, and the wrapper leaves it.
#   With CONTROL=1 the call is given a status.
. "$(dirname "$0")/../../lib.sh"
command -v gfortran > /dev/null || lacks "gfortran"
mpif90 "$here/case.f90" -o "$work/case" || cannot "case.f90 does not compile"
way=ignore
[ -z "${CONTROL:-}" ] || way=status
said=$(timeout -k 2 50 "$orrery" run --on-failure continue --machines 2 --ranks-per-machine 1 -- "$work/case" $way 2> "$work/job" < /dev/null)
[ "$said" != silent ] || broken "8 s after its sender's death, the receive had no error"
[ "$said" = failed ] || cannot "no verdict: $(cat "$work/job")"
held "the loss was reported"
