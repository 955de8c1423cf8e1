#!/bin/bash
# Bug: Over Orrery, with no fault, an MPI_Ssend arrives after its receiver has freed the communicator and gone to MPI_Finalize. Both wait for ever.
# Promise: docs/mpi.md: a message that arrives later is dropped "by MPI_Finalize. A synchronous send of such a message fails, with MPI_ERR_COMM".
# Cause: MPI_Finalize discards only after all ranks have met (src/mpi/pml/farewell.cpp, fence), and only for communicators that still exist.
# Fix: While MPI_Finalize waits, it discards the messages of freed communicators.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET
mpi_program late.c
late=0; [ "${CONTROL:-}" ] && late=1
OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 2 25 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
  -- "$work/late" $late < /dev/null > "$work/out" 2>&1
grep -q ready "$work/out" || cannot "the job did not start"
grep -q "the send returned [1-9]" "$work/out" || broken "the send had not failed after 25 s"
held "the send failed"
