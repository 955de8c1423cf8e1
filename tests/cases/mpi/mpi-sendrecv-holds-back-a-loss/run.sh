#!/bin/bash
# Bug: In a shift, MPI_Sendrecv sends 1 MB to a live rank that is busy, and receives from one that dies. The error comes only when the live rank posts its
#   receive, here after 15 s.
# Found by: the independent test of the clients, by a model.
# Promise: docs/mpi.md, After a loss: MPI_Sendrecv fails "if either half does", "within 5 s of the fault" (row B12).
# Cause: Open MPI's MPI_Sendrecv posts the receive, and then blocks in the send. `send` in src/mpi/pml/calls.cpp ends that receive if the send fails,
#   but doesn't watch it while the send waits.
#   With CONTROL=1 each half has a request.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -w
call=sendrecv
[ -z "${CONTROL:-}" ] || call=requests
timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/case" $call > "$work/said" 2> "$work/job" < /dev/null
read -r outcome seconds < "$work/said" || cannot "no verdict: $(cat "$work/job")"
[ "$outcome" = failed ] && ((seconds <= 6)) || broken "the exchange $outcome $seconds s after the death"
held "the exchange failed $seconds s after the death"
