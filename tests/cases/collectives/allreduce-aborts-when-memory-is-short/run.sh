#!/bin/bash
# Bug: An allreduce in place takes a hidden copy as long as the values. Where that can't be had, as under `ulimit -v` or strict overcommit,
#   std::bad_alloc leaves the library. A C program aborts.
# Promise: orrery.hpp, "Nothing throws." docs/from-mpi.md, "Errors are returned, and nothing aborts."
# Cause: `scratch_.resize` in src/rank/collective/schedules.cpp:52, which also comes after the collective has been counted. No call catches anything,
#   so the same goes for the table of requests (src/rank/session/request_table.cpp:17) and the vectors in src/rank/c/endpoints.cpp:12 and 116.
# Fix: Take the copy before the collective begins, and return `system` if there is no memory. That was tried, and the case then
#   passes, as it does whenever the call returns.
. "$(dirname "$0")/../../lib.sh"
ulimit -c 0
native scratch.c
timeout 60 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/scratch" 2>&1 | tee "$work/out"
grep -q bad_alloc "$work/out" && broken "orrery_allreduce ended the process with std::bad_alloc"
[ "$(grep -c '^returned' "$work/out")" = 2 ] || cannot "the job did not get that far"
held "both calls returned"
