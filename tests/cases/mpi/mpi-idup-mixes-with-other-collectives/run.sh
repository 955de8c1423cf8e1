#!/usr/bin/env bash
# Bug: On both transports, an MPI_Iallreduce beside a pending MPI_Comm_idup of its communicator gave a wrong sum. Making another communicator then hung.
# Promise: A correct MPI program gets right answers under `orrery run`.
# Cause: Open MPI's MPI_Comm_idup starts nonblocking collectives from the progress loop, so their order among the program's differs from rank to rank.
# Fix: src/mpi/hook/duplication.cpp.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-programs/everywhere.sh"
hosts 1
mpi_program beside.cpp
for name in allreduce alltoallv dup idup intercomm many threads; do expect_right_everywhere 4 "$work/beside" $name; done
held "all seven kinds of call were right beside a pending MPI_Comm_idup"
