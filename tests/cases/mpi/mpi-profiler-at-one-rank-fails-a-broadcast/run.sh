#!/bin/bash
# Bug: A profiling layer is preloaded at rank 0 alone. The correct program's first MPI_Bcast then aborts the job with MPI_ERR_ARG and "the members'
#   counts differ". It ran before d9559398.
# Found by: the independent test of the fixes to MPI's waits and collectives, by a model.
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged". That commit has also written in the limit that a program must not call a
#   collective at only some members through an address from before MPI_Init. Here it is a tool that does.
# Cause: The layer has looked up MPI_Bcast before `wrap_exports`, so rank 0 doesn't count `blocking_calls`, and `Communicator::stamp_for` differs.
#   With CONTROL=1 both ranks have the layer.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w
mpicc -shared -fPIC "$here/profiler.c" -o "$work/profiler.so" || cannot "profiler.c does not compile"
said=$(timeout -k 2 60 "$orrery" run --mpi-transport orrery --machines 1 --ranks-per-machine 2 -- sh -c \
  '[ "$OMPI_COMM_WORLD_RANK" -gt "$1" ] || export LD_PRELOAD="$0/profiler.so"; exec "$0/case"' "$work" "${CONTROL:-0}" 2> "$work/job" < /dev/null)
[ "$said" = 42 ] || broken "$(grep -m 2 'differ\|MPI_ERR' "$work/job")"
held "the broadcast arrived"
