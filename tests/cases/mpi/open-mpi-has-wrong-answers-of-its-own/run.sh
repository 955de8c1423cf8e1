#!/usr/bin/env bash
# Bug: Some correct programs got wrong values from Open MPI 4.1.4's collectives, datatypes and files, on either path. A plain mpirun gets the same.
# Promise: None of Orrery's, whose messages arrive as they were sent. But a program that it starts goes wrong.
# Cause: Open MPI's own code, above the component that carries its messages.
# Fix: The components in src/mpi/op, hook and io.
. "$(dirname "$0")/../../lib.sh"
. "$here/../mpi-programs/everywhere.sh"
hosts 1
mpi_program ../mpi-programs/peers.c -w -pthread
for name in unsigned_max real16_sum complex32_sum stride_minus_one read_all_past_end bsend_restart truncation; do
  patience=20 expect_right_everywhere 4 "$work/peers" $name
done
expect_right_everywhere 4 "$work/peers" threads_free_inter
held "all 8 programs were right"
