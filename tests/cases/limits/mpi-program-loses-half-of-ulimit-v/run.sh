#!/usr/bin/env bash
# Bug: Under `ulimit -v`, MPI_Init and Job::join reserved half of the limit for an allocator that the program may never call. An array that fitted
#   under mpirun was refused.
# Cause: create_arena mapped the whole arena at once.
. "$(dirname "$0")/../../lib.sh"
mpi_program array.c
native allocations.cpp
ulimit -v $((8 << 20)) || lacks "8 GB of address space"
timeout 60 "$orrery" run --ranks-per-machine 2 -- "$work/array" < /dev/null || broken "an MPI program gets no 7 GB of 8"
timeout 60 "$orrery" run --ranks-per-machine 2 -- "$work/allocations" < /dev/null || broken "a native program has failed at step $?"
held "7 GB of 8 are the program's, and the allocator still gives 3"
