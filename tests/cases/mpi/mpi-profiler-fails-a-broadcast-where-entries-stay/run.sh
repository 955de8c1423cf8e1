#!/bin/bash
# Bug: Where the entries of MPI's functions can't be given a jump, a profiling layer at rank 0 alone makes a correct MPI_Bcast fail.
# Found by: the author of the jumps, a model.
# Promise: docs/mpi.md: any member may have a profiling layer.
# Cause: The layer has looked up MPI_Bcast before MPI_Init, so its address leads past the wrapper, and rank 0 doesn't count the call.
#   With CONTROL=1 both ranks have the layer.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../mpi-profiler-at-one-rank-fails-a-broadcast/case.c -w
mpicc -shared -fPIC "$here/../mpi-profiler-at-one-rank-fails-a-broadcast/profiler.c" -o "$work/profiler.so" &&
  cc -shared -fPIC "$here/no_detours.c" -o "$work/no_detours.so" || cannot "the libraries do not compile"
said=$(timeout -k 2 60 "$orrery" run --mpi-transport orrery --machines 1 --ranks-per-machine 2 -- sh -c \
  '[ "$OMPI_COMM_WORLD_RANK" -gt "$1" ] || layer=$0/profiler.so; LD_PRELOAD="$0/no_detours.so ${layer:-}" exec "$0/case"' "$work" "${CONTROL:-0}" 2> "$work/job" < /dev/null)
[ "$said" = 42 ] || broken "$(grep -m 2 'differ\|MPI_ERR\|MPI_Init' "$work/job")"
held "the broadcast arrived"
