#!/bin/bash
# Bug: Over Orrery, a rank dies while the others are in MPI_Cart_create or MPI_Graph_create. Survivors then crash in that call, with SIGSEGV or a double free.
# Promise: P20: "collectives, also those that make communicators, fail at every member within 5 s of a loss". P22: the survivors go on.
# Cause: When ompi_comm_enable fails, Open MPI's topo/base frees the half-made communicator, and with it a list of processes that is freed already.
#   Only Orrery's errors lead there.
# The death must fall into the last step of the call, so twenty jobs try. With CONTROL=1 they call MPI_Comm_dup, and the case passes.
. "$(dirname "$0")/../../lib.sh"
mpi_program cart.c -pthread
for ((try = 0; try < 20; ++try)); do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 10 "$orrery" run --mpi-transport orrery --on-failure continue --machines 2 --ranks-per-machine 3 \
    -- "$work/cart" $((30000 + 1013 * try)) ${CONTROL:+control} < /dev/null > "$work/out$try" 2>&1
done
grep -h -m8 "\[ *[0-9]*\] " "$work"/out* | head -8
crashed=$(grep -l "killed by SIG\(SEGV\|ABRT\|BUS\)" "$work"/out* | wc -l)
((crashed == 0)) || broken "in $crashed of 20 jobs a survivor crashed"
(($(cat "$work"/out* | grep -c "got an error") == 100)) || cannot "not every survivor reported"
held "all 100 survivors got an error"
