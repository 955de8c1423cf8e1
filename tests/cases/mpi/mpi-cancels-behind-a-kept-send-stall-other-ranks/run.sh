#!/bin/bash
# Bug: Over Orrery, a rank cancels 80,000 sends behind one that it keeps. A message of 8 bytes between two other ranks of those
#   machines then takes many seconds. With SENDS=1000000 the job is lost. CONTROL=1 cancels the first send too.
# Promise: The contract, 5: a posted transfer finishes within twice its wire time plus 50 ms. This allows 2 s.
# Cause: Each recall but that of the first in line walked all of the sender's unexpected messages (Inbox::receive), and
#   Outbox::ask_to_drop put any number of them into the control stream at once.
# Fix: An index by ticket, and a window for recalls.
. "$(dirname "$0")/../../lib.sh"
mpicc.openmpi -O1 -DSENDS="${SENDS:-80000}" "$here/cancels.c" -o "$work/cancels" || cannot "cancels.c does not compile"
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 120 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 2 \
  -- "$work/cancels" ${CONTROL:+control} < /dev/null > "$work/said" 2>&1
status=$?
cat "$work/said"
grep -q "MPI runs over Orrery" "$work/said" || cannot "the job did not start"
took=$(sed -n 's/^took \(.*\) ms/\1/p' "$work/said")
((status == 0)) && [ -n "$took" ] || broken "the job ended with $status"
((took <= 2000)) || broken "the other ranks' message took $took ms"
held "the other ranks' message took $took ms"
