#!/bin/bash
# Bug: Over Orrery, long buffered sends beyond the attached buffer succeed, and take memory without a bound. With CONTROL=1 the job runs on
#   Open MPI's own transports, where they get MPI_ERR_BUFFER.
# Found by: a review of the buffered sends, by a model.
# Promise: Bad input gets a clear error.
# Cause: A send turned to the heap while any copy was in that buffer.
. "$(dirname "$0")/../../lib.sh"
mpi_program sends.c
transport=orrery
[ -z "${CONTROL:-}" ] || transport=open-mpi
sent=$(timeout -k 2 60 "$orrery" run --mpi-transport $transport --machines 2 -- "$work/sends" 2> "$work/job" < /dev/null)
(($? == 3)) || cannot "the job failed: $(cat "$work/job")"
((sent < 100)) || broken "all $sent sends succeeded, with room for 2"
held "a send was refused after $sent"
