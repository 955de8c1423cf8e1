#!/bin/bash
# Bug: A program that lld has linked with -z rodynamic dies of SIGSEGV in MPI_Init, on both transports. It ran before d9559398.
# Found by: the independent test of the fixes to MPI's waits and collectives, by a model.
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged".
# Cause: `Rewriting::change_uses` in src/mpi/exports.cpp reads every loaded object's tables. `Linkage` takes their addresses for relocated, but glibc
#   leaves those in a PT_DYNAMIC without PF_W as offsets.
#   With CONTROL=1 the section is left writable.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpicc -fPIE -pie "$here/case.c" -o "$work/case" || cannot "case.c does not compile"
mpicc "$here/seal.c" -o "$work/seal" || cannot "seal.c does not compile"
[ -n "${CONTROL:-}" ] || "$work/seal" "$work/case" || cannot "the program could not be changed"
said=$(timeout -k 2 60 "$orrery" run --mpi-transport "$TRANSPORT" --machines 1 --ranks-per-machine 1 -- "$work/case" 2> "$work/job" < /dev/null)
[ "$said" = fine ] || broken "$(tail -n 1 "$work/job")"
held "the program ran"
