#!/bin/bash
# Bug: Over Orrery, a rank has cancelled 2^21 sends to a rank at its cap on envelopes, and holds only 200 requests. Its next
#   MPI_Issend never returns.
# Promise: P16: a call that starts a message for which there is no room fails. The contract: the cap causes no silent stall.
# Cause: The husks in a held line counted as dropped sends, and Messenger::post waited for room without end.
# Fix: A send that is recalled from a held line leaves it at once.
. "$(dirname "$0")/../../lib.sh"
mpi_program husks.c
export ORRERY_ENVELOPE_LIMIT=64
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 280 "$orrery" run --mpi-transport orrery --machines 1 --ranks-per-machine 3 \
  -- "$work/husks" 2300 < /dev/null > "$work/said" 2>&1
status=$?
grep -q "MPI runs over Orrery" "$work/said" || cannot "the job did not start"
last=$(grep cancelled "$work/said" | tail -1)
((status == 0)) || broken "the job ended with $status, after $last"
held "the job ended with $status, after $last"
