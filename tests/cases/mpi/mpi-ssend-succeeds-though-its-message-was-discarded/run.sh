#!/bin/bash
# Bug: Over Orrery, after a rank has died, one survivor goes to MPI_Finalize while a block of its own is still on its way. Another survivor's
#   MPI_Ssend to it returns MPI_SUCCESS, though no receive was ever posted and the message was thrown away.
# Promise: docs/contract.md 4: an operation "never reports success unless it really succeeded". docs/api.md: a synchronous send succeeds only
#   once a receive has matched (A9), which is MPI's rule too.
# Cause: Messenger::wind_down claims and drops what has arrived (src/mpi/pml/messenger.cpp), as MPI_Comm_free does (messenger.cpp). A
#   native synchronous send succeeds once its message is claimed, even if the claim is then dropped, as a native trial showed. A send's
#   `cancelled` would become MPI_SUCCESS too (src/mpi/pml/transfer.cpp).
# Fix: The receiver keeps the claim, and tells the sender, which fails the send.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET
mpi_program ssend.c
OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 5 25 "$orrery" run --mpi-transport orrery --on-failure continue --machines 3 --ranks-per-machine 1 \
  -- "$work/ssend" ${CONTROL:+control} < /dev/null 2>&1 | tee "$work/out"
grep -q "^ssend:" "$work/out" || cannot "the job did not finish"
grep -q "ssend: success" "$work/out" && ! grep -q "^received" "$work/out" && broken "MPI_Ssend succeeded without a receive"
held "MPI_Ssend was received, or failed"
