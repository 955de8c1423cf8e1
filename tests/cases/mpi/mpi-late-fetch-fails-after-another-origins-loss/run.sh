#!/bin/bash
# Bug: One origin of an exposure dies, and another fetches with an atomic over half a second later. Its MPI_Win_complete fails, though it and its target live.
# Found by: the work on late gets, by a model.
# Kind: false error
# Takes: one ordinary fault
# Promise: docs/mpi.md, Windows: after a loss "the survivors go on among themselves".
# Cause: The target's program has had its window back, and src/mpi/osc/latecomers.hpp serves only plain gets from the copy.
# Seen: in every run. With CONTROL=1 the access is a get.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../mpi-late-put-fails-after-another-origins-loss/case.c -w
access="fetch"
[ -z "${CONTROL:-}" ] || access="get"
said=$(timeout -k 2 60 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/case" $access create 2> "$work/job" < /dev/null | xargs)
[[ $said == ready* ]] || cannot "the job did not start: $(cat "$work/job")"
[[ $said != *wrong* ]] || cannot "a late $access succeeded with a wrong value"
[[ $said == "ready done "*resumed ]] || broken "a late $access gave: $said"
held "the late $access succeeded"
