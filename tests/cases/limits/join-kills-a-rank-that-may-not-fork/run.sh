#!/bin/bash
# Bug: A rank whose seccomp filter kills for a new process, and allows threads and splice, dies of SIGSYS in its join.
# Found by: the independent test of the fixes to withdrawals and collectives, by a model.
# Promise: docs/data-path.md: "Nothing depends on a courier". docs/limits.md asks only that a filter be in place before the join.
# Cause: child_survives in src/ipc/call_filter.cpp forks the rank to try splice, which is itself a call that filters kill for.
#   With CONTROL=1 the filter allows it.
. "$(dirname "$0")/../../lib.sh"
native case.c
timeout 30 "$orrery" run --machines 1 --ranks-per-machine 2 -- "$work/case" < /dev/null
status=$?
((status != 77)) || lacks "seccomp"
((status == 0)) || broken "the job ended with the status $status"
held "both ranks joined and passed a barrier"
