#!/usr/bin/env bash
# Bug: Some correct programs get wrong values from Open MPI 4.1.4's collectives, datatypes and files, on either path. A plain mpirun gets the same.
#   docs/mpi.md lists them all. These are the ones that neither crash nor hang.
# Promise: None of Orrery's, whose messages arrive as they were sent. But a program that it starts goes wrong.
# Cause: Open MPI's own code, above the component that carries its messages.
# Fix: A later Open MPI, or collectives and datatypes of our own.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET
mpi_program ../mpi-programs/peers.c -w -pthread
wrong=()
for name in unsigned_max real16_sum complex32_sum stride_minus_one read_all_past_end; do
  said=$(OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 5 20 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 2 \
    -- "$work/peers" $name 2>&1 < /dev/null)
  [[ $said == *done* && $said != *WRONG* ]] || wrong+=($name)
done
((${#wrong[@]} == 0)) || broken "${#wrong[@]} of 5 cases went wrong: ${wrong[*]}"
held "all 5 cases were right"
