#!/usr/bin/env bash
# Bug: Ranks run under `gdb -batch -ex run`, as for backtraces. After a Ctrl-Z of 5 s the job ends with 137.
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R3)
# Cause: suspend_children (src/launch/children.cpp) leaves a traced process running, and its keeper kills the stopped agent after 3.5 s.
#   With CONTROL=1 there is no Ctrl-Z.
. "$(dirname "$0")/../../lib.sh"
command -v gdb > /dev/null || lacks "gdb"
native ../../common/wrapped-reductions/ranks.cpp
"$orrery" run --ranks-per-machine 2 -- gdb -q -batch -return-child-result -ex run --args "$work/ranks" "$work/enough" < /dev/null > "$work/job" 2>&1 &
launcher=$!
for _ in {1..200}; do [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = 2 ] && break; sleep 0.05; done
[ -n "${CONTROL:-}" ] || { kill -TSTP $launcher; sleep 5; kill -CONT $launcher; }
sleep 0.5
touch "$work/enough"
wait $launcher
status=$?
grep '^orrery' "$work/job"
finished=$(grep -c '^finished' "$work/job")
((finished == 2 && status == 0)) || broken "$finished of 2 programs finished, and the job ended with $status"
held "both programs finished"
