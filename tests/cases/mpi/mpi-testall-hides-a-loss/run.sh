#!/bin/bash
# Bug: A rank polls its two receives with MPI_Testall, and one sender dies. The other sender has had its own error, so it sends nothing, and waits to
#   recover. MPI_Testall returns MPI_SUCCESS and "not yet" for good, and both survivors hang. MPI_Waitall in its place reports the loss at once.
# Found by: the independent test of the clients, by a model.
# Promise: docs/mpi.md, After a loss: a receive that names the rank fails "within 5 s of the fault", and "every wait and test reports a failed request"
#   (rows B12, P28). MPI has MPI_ERR_IN_STATUS and MPI_ERR_PENDING for MPI_Testall as for MPI_Waitall.
# Cause: `test_all` in src/mpi/pml/waits.cpp looks for a failure only once no request is pending.
#   With CONTROL=1 the rank calls MPI_Waitall.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w
call=testall
[ -z "${CONTROL:-}" ] || call=waitall
said=$(timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/case" $call 2> "$work/job" < /dev/null)
[[ $said == *"error after"* ]] || cannot "no verdict: $(cat "$work/job")"
[[ $said == "an error"* ]] || broken "rank 2 died after 1 s, and $call gave $said"
held "$said"
