#!/bin/bash
# Bug: When a nonblocking collective fails for a lost rank, its wait calls the error handler of MPI_COMM_WORLD and not that of its communicator. A program
#   or library that has set MPI_ERRORS_RETURN on its own communicator is aborted at every survivor, under --on-failure continue.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: crash
# Takes: one fault
# Promise: docs/mpi.md, After a loss: "Use --on-failure continue and MPI_ERRORS_RETURN. These calls then fail with MPI_ERR_OTHER", and "Survivors go on
#   talking" (rows P20, P28). By MPI-3.1, 8.3, the handler is that of the communicator which the call is about.
# Cause: CollectiveRequest's constructor in src/mpi/coll/request.cpp names no communicator under Open MPI 4, whose ompi_errhandler_request_invoke takes
#   MPI_COMM_WORLD for such a request anyway. src/mpi/pml/reports.cpp notes that in a comment, and passes it on.
# Fix: In report_failed_requests, call the handler of CollectiveRequest::comm_of for a collective's request.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 40 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/ranks" "${CONTROL:-0}" < /dev/null > "$work/out" 2>&1
cat "$work/out"
returned=$(grep -c '^returned' "$work/out")
grep -q 'aborted with code' "$work/out" && broken "the job was aborted, and $returned of 2 survivors got their error"
((returned == 2)) || cannot "the job gave no verdict"
held "both survivors got their error"
