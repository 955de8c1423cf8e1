#!/usr/bin/env bash
# Bug: On Open MPI's own transports, a restarted MPI_Bsend_init sent old data, a large message overran a shorter buffer, a probe beside other threads gave another
#   message's length, a wildcard receive took the messages of MPI_Comm_create_group, and freeing an intercommunicator that was in use hung or crashed.
#   A receive that ended its communicator read freed memory, and MPI_Intercomm_create undid the cure for truncation.
# Promise: A correct MPI program gets right answers under `orrery run`.
# Cause: Open MPI's component ob1, and its code for communicators. The journal has each.
# Fix: src/mpi/hook/ob1.cpp, arrivals.cpp and communicators.cpp.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-programs/everywhere.sh"
hosts 1
mpi_program messages.cpp
for name in restart truncation threads_probe create_group free_inter truncation_after_inter last_receive; do expect_right_everywhere 2 "$work/messages" $name; done
held "all seven programs were right"
