#!/bin/bash
# Bug: MPI_Publish_name and MPI_Lookup_name fail under `orrery run`, on both paths. They work under mpirun.
# Promise: docs/mpi.md: `orrery run` starts an Open MPI program unchanged (P1).
# Cause: The PMIx server has no upcalls to publish and look up (src/launch/mpi/pmix_server.cpp).
. "$(dirname "$0")/../../lib.sh"
mpicc.openmpi "$here/publish.c" -o "$work/publish" || cannot "publish.c does not compile"
timeout 60 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -n 2 "$work/publish" || cannot "it fails under mpirun too"
timeout 60 "$orrery" run --machines 1 --ranks-per-machine 2 -- "$work/publish"
case $? in
  0) held "every rank found the name" ;;
  9) broken "a published name was not found" ;;
  *) cannot "the job failed otherwise" ;;
esac
