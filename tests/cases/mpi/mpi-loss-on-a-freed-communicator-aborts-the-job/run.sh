#!/bin/bash
# Bug: A rank frees a communicator on which it still has a receive, and the sender dies. Every communicator has MPI_ERRORS_RETURN, but MPI_Wait aborts the
#   whole job, for an "unknown error" "on a NULL communicator".
# Found by: the independent test of the clients, by a model.
# Promise: docs/mpi.md: "Any communicator may be freed while it is in use" (row P70). Under `continue` and MPI_ERRORS_RETURN, the receive fails with
#   MPI_ERR_OTHER, and the survivors go on (rows P28, P54).
# Cause: ompi_errhandler_request_invoke frees the request, which has the communicator's last reference, and then reads the handler from the freed memory.
#   `hand_over_errors` in src/mpi/pml/reports.cpp retains the communicator only for a collective's request.
#   With CONTROL=1 the communicator is freed after the wait.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w
when=before
[ -z "${CONTROL:-}" ] || when=after
said=$(timeout -k 2 60 "$orrery" run --on-failure continue --machines 2 --ranks-per-machine 1 -- "$work/case" $when 2> "$work/job" < /dev/null | xargs)
[[ $said == ready* ]] || cannot "the job did not start: $(cat "$work/job")"
[ "$said" = "ready returned" ] || broken "MPI_Wait returned no error: $(tail -1 "$work/job")"
held "MPI_Wait returned its error"
