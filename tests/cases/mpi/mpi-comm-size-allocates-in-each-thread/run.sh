#!/bin/bash
# Bug: A thread's first MPI_Comm_size calls malloc. If a signal holds the thread there, others wait for its arena. With CONTROL=1 it is MPI_Comm_rank.
# Found by: a rare hang of mpi-late-fortran-plugin-crashes-a-thread-in-comm-size on a busy host.
# Promise: docs/mpi.md: `orrery run` "starts an Open MPI program unchanged".
# Cause: The wrapper in src/mpi/hook/fortran.cpp read a thread-local variable, whose room the C library makes at its first use.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -pthread -rdynamic
said=$(timeout -k 2 60 "$orrery" run -- "$work/case" 2> "$work/job" < /dev/null)
[ "$said" ] || cannot "the job failed: $(cat "$work/job")"
((said == 0)) || broken "the call made $said allocations"
held "the call allocated nothing"
