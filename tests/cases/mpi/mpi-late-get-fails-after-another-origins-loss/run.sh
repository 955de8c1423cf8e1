#!/bin/bash
# Bug: One origin of an exposure dies, and another gets over half a second later. Its MPI_Win_complete fails, though it and its target live.
# Found by: the work on late puts, by a model.
# Kind: false error
# Takes: one ordinary fault
# Promise: docs/mpi.md, Windows: after a loss "the survivors go on among themselves".
# Cause: The target's MPI_Win_wait has reported the loss, so the program may have changed the window. Window::take in src/mpi/osc/window.cpp refuses an epoch that has read it.
# Fix: Keep a copy of the window from the end of the exposure, and serve the late reads from that, also those that are made with loads.
# Seen: in every run. With CONTROL=1 the access is a put.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../mpi-late-put-fails-after-another-origins-loss/case.c -w
access="get"
[ -z "${CONTROL:-}" ] || access=put
said=$(timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/case" $access create 2> "$work/job" < /dev/null | xargs)
[[ $said == ready* ]] || cannot "the job did not start: $(cat "$work/job")"
[[ $said == "ready done "*resumed ]] || broken "a late $access gave: $said"
held "the late $access succeeded"
