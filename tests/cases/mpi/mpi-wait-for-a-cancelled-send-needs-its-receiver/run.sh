#!/bin/bash
# Bug: Over Orrery, a rank cancels a synchronous send and waits for it. The wait lasts until the receiver's next MPI call. If an
#   earlier message with that tag is unmatched, it lasts until the receiver has received both.
# Promise: MPI: a wait for a request that is marked for cancellation returns, whatever the other processes do.
# Cause: Only the receiving rank could take a message out of matching, and only the first in line.
# Fix: The agents take it out (Outbox::recall).
. "$(dirname "$0")/../../lib.sh"
mpi_program cancel.c
for machines in 2 1; do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 90 "$orrery" run --mpi-transport orrery --machines $machines --ranks-per-machine $((3 - machines)) \
    -- "$work/cancel" "$work/returned-$machines" < /dev/null > "$work/said" 2>&1
  status=$?
  cat "$work/said"
  grep -q "^waiting" "$work/said" && broken "the waits had not ended after 30 s without a call of the receiver's"
  grep -q "^local" "$work/said" || cannot "$(tail -1 "$work/said")"
  ((status == 0)) && grep -q "^1 2 4 5 arrived" "$work/said" && ! grep -q "^wrong" "$work/said" ||
    broken "the job ended with $status, and must receive just those that were not cancelled, in order"
done
held "the waits ended while the receiver made no call, and the other messages arrived in order"
