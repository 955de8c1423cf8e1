#!/bin/bash
# Bug: A rank waits for many receives from one that dies, while another of its threads is in MPI. MPI_Waitall marks most of them MPI_ERR_PENDING, but frees
#   them all the same. The next MPI_Waitall then gives MPI_SUCCESS for them, though nothing was ever sent. MPI_Waitsome drops them without naming them.
# Found by: the independent test of the clients, by a model.
# Promise: docs/contract.md, 4: an operation "never reports success unless it really succeeded". docs/mpi.md: "Every wait and test reports a failed
#   request" (rows B12, P28).
# Cause: `report_failed_requests` in src/mpi/pml/reports.cpp gives the whole array to ompi_errhandler_request_invoke, which frees every request that has
#   an error by then. That includes those which the other thread's progress has failed since the statuses were filled in.
#   With CONTROL=1 there is no other thread.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w
company=thread receives=20000
[ -z "${CONTROL:-}" ] || company=alone
for call in waitall waitall waitall waitsome waitsome; do
  said=$(timeout -k 2 15 "$orrery" run --on-failure continue --machines 2 --ranks-per-machine 1 -- "$work/case" $call $company $receives 2> "$work/job" < /dev/null)
  [[ $said == reported* ]] || cannot "no verdict: $(cat "$work/job")"
  [ "$said" = "reported $receives" ] || broken "$call $said of $receives receives from a dead rank as failed, and ended the rest with no error"
done
held "every failure was reported"
