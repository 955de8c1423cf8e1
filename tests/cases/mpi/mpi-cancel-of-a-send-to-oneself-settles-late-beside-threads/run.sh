#!/bin/bash
# Bug: Beside other threads that call MPI, MPI_Cancel of a send to oneself can return before the request is complete, though the cancel succeeds.
#   A program that looks once, and receives the message unless it is "cancelled", then hangs.
# Promise: docs/mpi.md: the cancel of a send to oneself is decided in the call.
# Cause: Messenger::cancel waits until the transfer is no longer under way. Another thread may have ended it, and not yet completed the request.
#   CONTROL=1 uses one thread.
. "$(dirname "$0")/../../lib.sh"
mpi_program case.c -pthread
threads=4
[ -z "${CONTROL:-}" ] || threads=1
said=$(timeout 60 "$orrery" run --mpi-transport orrery --machines 1 -- "$work/case" $threads < /dev/null)
[[ $said == late* ]] || cannot "the job did not finish"
[[ $said == "late 0 "* ]] || broken "${said#late } cancels were not settled when the call returned"
held "all cancels were settled in the call"
