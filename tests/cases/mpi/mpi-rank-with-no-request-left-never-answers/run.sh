#!/bin/bash
# Bug: Over Orrery, a rank posts receives until it is refused one. Another rank then cancels sends to it, and waits for ever.
#   MPI_Finalize also took minutes to drop those receives.
# Promise: MPI: a wait for a request that is marked for cancellation returns.
# Cause: The program could take the endpoint's last request, and `Peers::notify` (src/mpi/pml/peers.cpp) ignored a refusal.
# Fix: Keep some requests from the program, and try a refused notice again.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET
mpi_program full.c
limit=3000000; [ "${CONTROL:-}" ] && limit=1000
OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 5 120 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
  -- "$work/full" "$work/flag" $limit < /dev/null 2>&1 | tee "$work/out"
grep -q "^holding" "$work/out" || cannot "the receiver did not come that far"
grep -q "^cancelled 8" "$work/out" || broken "the 8 sends were not all cancelled within 60 s"
(($(grep -c "^finalized" "$work/out") == 2)) || broken "MPI_Finalize had not dropped the receives after 120 s"
held "all 8 sends were cancelled, and both ranks finalized"
