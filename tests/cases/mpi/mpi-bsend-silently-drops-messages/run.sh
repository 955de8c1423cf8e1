#!/bin/bash
# Bug: Over Orrery, with no fault, a correct program makes 2.4 million small MPI_Bsends into an ample attached buffer before its receiver
#   starts. Every call succeeds, some 170,000 messages never arrive, and a later message with the same tag is received in their place. The job
#   ends with 0.
# Promise: docs/contract.md 2: "no receive skips a lost message and takes a later one", and 4: never a false success. docs/mpi.md: "delivery,
#   order and progress are as for native programs" (P4, P14).
# Cause: When the endpoint's 2^21 requests are used up, try_to_post abandons the transfer with MPI_ERR_NO_MEM
#   (src/mpi/pml/messenger.cpp). For MPI_Bsend that transfer is the carrier, whose error start_carrier (messenger.cpp) never copies to
#   the program's request.
# Fix: MPI_Bsend returns the error of a carrier that could not be posted.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET
mpi_program bsend.c
count=2400000; [ "${CONTROL:-}" ] && count=1000000
OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 5 120 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
  -- "$work/bsend" $count "$work/sent" < /dev/null 2>&1 | tee "$work/out"
grep -q "error occurred in MPI_Bsend" "$work/out" && held "MPI_Bsend reported an error"
missing=$(sed -n 's/^missing: //p' "$work/out")
[ "$missing" ] || cannot "the job did not finish"
((missing == 0)) || broken "$missing of $count messages were lost without an error, and a later one was received"
held "all $count messages arrived"
