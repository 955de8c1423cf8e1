#!/bin/bash
# Bug: MPI_Publish_name and MPI_Lookup_name fail under `orrery run`, on both paths. They work under mpirun.
# Promise: docs/mpi.md: `orrery run` starts an Open MPI program unchanged (P1).
# Cause: The PMIx server has no upcalls to publish and look up (src/launch/mpi/pmix_server.cpp).
. "$(dirname "$0")/../../lib.sh"
mpicc.openmpi "$here/publish.c" -o "$work/publish" || cannot "publish.c does not compile"
timeout 60 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 2 "$work/publish" || cannot "it fails under mpirun too"
check() {
  timeout -k 2 60 "$orrery" run "$@"
  case $? in
    0) ;;
    9) broken "a look-up had the wrong outcome: $*" ;;
    *) cannot "the job failed otherwise: $*" ;;
  esac
}
check --machines 1 --ranks-per-machine 2 -- "$work/publish"
mpi_program names.c
for transport in orrery open-mpi; do check --mpi-transport $transport --machines 2 --ranks-per-machine 2 -- "$work/names"; done
mpicc.mpich "$here/names.c" -o "$work/mpich" || lacks "MPICH"
check --machines 2 --ranks-per-machine 2 -- "$work/mpich"
held "every rank found the names, for as long as they were published"
