#!/bin/bash
# Bug: With --mpi-transport open-mpi and MPI_THREAD_MULTIPLE, MPI_Waitall spins for ever if a window's request has failed for a loss before the call.
#   No second thread is needed, and mpi4py asks for that level by default. Over Orrery (TRANSPORT=orrery) it returns the error.
# Found by: the independent test of MPI, by a model.
# Kind: hang
# Takes: one fault
# Promise: docs/mpi.md, Windows: "On both transports ... After a loss, a call that needs the lost rank fails with MPI_ERR_OTHER within 5 s".
# Cause (from Open MPI 4.1's source as remembered, not traced): ompi_request_default_wait_all skips its wait when a request has already failed, and
#   WAIT_SYNC_RELEASE then spins on a flag that nobody clears. take_over_waits (src/mpi/pml/waits.cpp) avoids that only over Orrery.
# Control: MPI_THREAD_SINGLE.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 15 "$orrery" run --mpi-transport "${TRANSPORT:-open-mpi}" --on-failure continue --machines 2 --ranks-per-machine 1 \
  -- "$work/ranks" "${CONTROL:-0}" < /dev/null > "$work/out" 2>&1
status=$?
grep -q '^waiting' "$work/out" || { cat "$work/out"; cannot "the job did not start"; }
said=$(grep '^waited' "$work/out") || broken "MPI_Waitall had not returned after 10 s (the job's status was $status)"
[ "$said" != "waited 0" ] || broken "MPI_Waitall succeeded"
held "MPI_Waitall failed: $said"
