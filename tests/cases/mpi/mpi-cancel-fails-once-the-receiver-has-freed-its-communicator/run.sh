#!/bin/bash
# Bug: Over Orrery, with no fault, a rank cancels its only send, which nobody receives. The receiver has freed the communicator just before.
#   The wait hangs for ever. If the receiver goes on to MPI_Finalize, the wait succeeds and says "not cancelled", so the message counts as delivered.
# Promise: P17: "MPI_Cancel of a send succeeds if it is the first unmatched one with its tag and communicator. Otherwise the message is delivered." Also P14.
# Cause: Messenger::serve (src/mpi/pml/messenger.cpp) refuses a recall for a communicator that is gone. MPI_Finalize then drops the message, which lets the send succeed.
# With CONTROL=1 the receiver frees the communicator only after the cancel, and the case passes.
. "$(dirname "$0")/../../lib.sh"
mpi_program cancel.c
for end in barrier finalize; do
  OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 10 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
    -- "$work/cancel" $end ${CONTROL:+control} < /dev/null > "$work/$end" 2>&1
  echo "$end: status $?, $(grep cancelled "$work/$end" || echo "the wait did not end")"
  grep -q "MPI runs over Orrery" "$work/$end" || cannot "the job did not start"
done
good=$(cat "$work/barrier" "$work/finalize" | grep -c "cancelled: 1")
((good == 2)) || broken "$((2 - good)) of 2 sends were neither cancelled nor delivered"
held "both sends were cancelled"
