#!/usr/bin/env bash
# Bug: At Ctrl-Z the launcher doesn't get to run for 5 s after it has stopped the agent. The ranks kill that agent, and the job ends with 137.
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R3)
# Cause: The mark of a suspension follows the stop (src/base/suspension.hpp).
. "$(dirname "$0")/../../lib.sh"
native ../../common/two-barriers/ranks.cpp
native late.c -shared -fPIC -Wl,--as-needed
DELAYED=$work/delayed LD_PRELOAD=$work/late "$orrery" run --ranks-per-machine 2 -- "$work/ranks" "$work/enough" < /dev/null > "$work/job" 2>&1 &
launcher=$!
ready() { [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = 2 ]; }
for _ in {1..600}; do ready && break; sleep 0.05; done
ready || cannot "the job did not start"
kill -TSTP $launcher
for _ in {1..600}; do [ -e "$work/delayed" ] && break; sleep 0.05; done
kill -CONT $launcher
[ -e "$work/delayed" ] || cannot "the launcher was not delayed"
touch "$work/enough"
wait $launcher
status=$?
grep -v '^ready' "$work/job"
((status == 0)) || broken "the job ended with $status"
held "the job ended with 0"
