#!/bin/bash
# Bug: Over Orrery, a rank cancels a synchronous send and waits for it. The wait lasts until the receiver's next MPI call. If an
#   earlier message with that tag is unmatched, it lasts until the receiver has received both.
# Promise: MPI: a wait for a request that is marked for cancellation returns, whatever the other processes do.
# Cause: Only the receiving rank can take a message out of matching, and only the first in line (Messenger::serve).
. "$(dirname "$0")/../lib.sh"
mpicc.openmpi -O1 "$here/cancel.c" -o "$work/cancel" || cannot "cancel.c does not compile"
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
  -- "$work/cancel" "$work/returned" < /dev/null > "$work/said" 2>&1
grep -q "^local" "$work/said" && held "the wait ended while the receiver made no call"
grep -q "^waiting" "$work/said" && broken "the wait had not ended after 5 s without a call of the receiver's"
cannot "$(tail -1 "$work/said")"
