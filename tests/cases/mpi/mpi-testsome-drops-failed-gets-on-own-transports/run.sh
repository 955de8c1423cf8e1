#!/bin/bash
# Bug: With --mpi-transport open-mpi and a second thread in MPI, MPI_Testsome frees gets from a dead rank without ever listing them. Their handles
#   become null, so they pass for done, with no error and no data. MPI_Waitsome does so more rarely. Over Orrery (TRANSPORT=orrery) it holds.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: false success
# Takes: one fault, two threads
# Promise: docs/mpi.md, Windows: "On both transports, waits, tests and MPI_Request_get_status report a window's failed request."
# Cause: report_on_own_transports (src/mpi/pml/reports.cpp) gives the whole array to ompi_errhandler_request_invoke, which frees each request that has
#   failed by then, also those that the other thread has ended since the test. Over Orrery, given_outcomes limits that. By the code, a request that
#   MPI_Waitall calls MPI_ERR_PENDING can go the same way.
# Control: no second thread.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.cpp
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 40 "$orrery" run --mpi-transport "${TRANSPORT:-open-mpi}" --on-failure continue --machines 3 --ranks-per-machine 1 \
  -- "$work/ranks" "${CONTROL:-0}" < /dev/null > "$work/out" 2>&1
read -r _ count < <(grep '^unreported' "$work/out") || { cat "$work/out"; cannot "the job did not finish"; }
((count == 0)) || broken "$count failed gets were freed and never reported"
held "every get was reported"
