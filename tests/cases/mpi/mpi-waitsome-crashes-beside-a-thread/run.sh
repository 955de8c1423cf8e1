#!/bin/bash
# Bug: A thread is in MPI_Waitsome or MPI_Waitany while another's progress fails several of its requests. The first returns, and the second then
#   writes into its stack, or locks a mutex that is gone. With CONTROL=1 the requests succeed.
# Found by: a rare crash of mpi-waitall-swallows-failures-beside-a-thread on a busy host.
# Promise: docs/mpi.md: "Every wait and test reports a failed request".
# Cause: Open MPI hangs one object on the waiter's stack into all the requests, and waits only until the first to end has finished with it.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -pthread -rdynamic
timeout -k 2 60 "$orrery" run --mpi-transport orrery --ranks-per-machine 2 -- "$work/case" > "$work/job" 2>&1 < /dev/null
status=$?
! grep -q ^late "$work/job" || broken "a thread locked a mutex of a wait that had returned"
((status == 0)) || broken "the job ended with $status: $(tail -n 1 "$work/job")"
held "no wait's stack was touched after it had returned"
