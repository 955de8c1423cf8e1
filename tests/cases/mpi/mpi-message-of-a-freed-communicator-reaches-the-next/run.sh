#!/bin/bash
# Bug: Over Orrery, with no fault, a message that is never received arrives just after its receiver has freed the communicator. The next
#   communicator with the same members gets it: MPI_Recv succeeds with the old communicator's value, and the job ends with 0. MPI calls an
#   unreceived message erroneous, but the documents promise to drop it.
# Promise: docs/mpi.md: "Messages that were never received are dropped when their communicator is freed". docs/contract.md 1 and 2: messages
#   match only with their own tag and context (P4).
# Cause: Messenger::remove (src/mpi/pml/messenger.cpp) discards only what has arrived by then. The tag and context come from Open MPI's
#   number and the members alone (src/mpi/pml/communicator.cpp), and the next communicator has the same.
# Fix: Each tag says how many communicators with that number and those members have come before.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET
mpi_program stale.c
OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 5 25 "$orrery" run --mpi-transport orrery --machines 2 --ranks-per-machine 1 \
  -- "$work/stale" ${CONTROL:+control} < /dev/null 2>&1 | tee "$work/out"
grep -q "got 111" "$work/out" && broken "the receive got the freed communicator's message"
grep -q "got 222" "$work/out" || cannot "the job did not finish"
held "the receive got its own communicator's message"
