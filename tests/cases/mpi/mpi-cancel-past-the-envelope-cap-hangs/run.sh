#!/bin/bash
# Bug: Over Orrery, a rank cancels a synchronous send whose receiver is at its cap on envelopes. The wait for it hangs, also if the send is to itself.
# Promise: MPI: a wait for a request that is marked for cancellation returns. The contract: the cap causes no silent stall.
# Cause: The receiving rank looked for the message among those that had arrived, and so refused the recall.
. "$(dirname "$0")/../../lib.sh"
mpi_program cap.c
ORRERY_ENVELOPE_LIMIT=64 OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
  -- "$work/cap" < /dev/null > "$work/said" 2>&1
status=$?
cat "$work/said"
grep -q "MPI runs over Orrery" "$work/said" || cannot "the job did not start"
((status == 0)) || broken "the job ended with $status, when $(grep -c 'has the rest' "$work/said") of 2 receivers were through"
held "the sends were cancelled, and the other messages arrived in order"
