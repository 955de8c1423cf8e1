#!/bin/bash
# Bug: Over Orrery, with no fault, a program starts 2.4 million small persistent sends and frees each request, before its receiver begins.
#   Every call succeeds, many messages never arrive, and a later message with the same tag is received in their place. The job ends with 0.
# Promise: docs/contract.md 2: "no receive skips a lost message and takes a later one". docs/mpi.md: past the limit on unfinished messages,
#   "a call that starts another fails with MPI_ERR_NO_MEM".
# Cause: 3af2dfb made `begin` return the lack of room, but `start` (src/mpi/pml/calls.cpp) always returns success. The error stays in the
#   request, which the program frees.
# Fix: `start` calls the error handler and returns MPI_ERR_NO_MEM.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET
mpi_program start.c
count=2400000; [ "${CONTROL:-}" ] && count=1000000
OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 5 120 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
  -- "$work/start" $count "$work/sent" < /dev/null 2>&1 | tee "$work/out"
grep -q "error occurred in MPI_Start" "$work/out" && held "MPI_Start reported an error"
missing=$(sed -n 's/^missing: //p' "$work/out")
[ "$missing" ] || cannot "the job did not finish"
((missing == 0)) || broken "$missing of $count messages were lost without an error, and a later one was received"
held "all $count messages arrived"
