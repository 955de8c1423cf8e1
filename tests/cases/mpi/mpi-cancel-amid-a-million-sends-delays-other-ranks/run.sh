#!/bin/bash
# Bug: Over Orrery, a rank cancels the middle one of a million unmatched sends. Messages between two other ranks of those machines
#   are then some hundreds of milliseconds late, once. CONTROL=1 cancels the oldest instead.
# Promise: The contract, 5: a posted transfer finishes within twice its wire time plus 50 ms.
# Cause: TicketIndex::find takes in all the envelopes that it passes, in one step.
. "$(dirname "$0")/../../lib.sh"
mpi_program middle.c
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 240 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 2 \
  -- "$work/middle" ${CONTROL:+control} < /dev/null > "$work/said" 2>&1
status=$?
cat "$work/said"
grep -q "MPI runs over Orrery" "$work/said" || cannot "the job did not start"
took=$(sed -n 's/^took \(.*\) ms/\1/p' "$work/said")
((status == 0)) && [ -n "$took" ] || broken "the job ended with $status"
((took <= 50)) || broken "a message of the other ranks took $took ms"
held "the other ranks' messages took at most $took ms"
