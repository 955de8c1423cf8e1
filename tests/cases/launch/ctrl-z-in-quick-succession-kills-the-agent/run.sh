#!/usr/bin/env bash
# Bug: A job is suspended again and again, and runs for only a moment in between. Its ranks kill their agent, and it ends with 137.
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R3)
# Cause: The agent pulses at its ticks, whose clock leaves suspensions out. With CONTROL=1 the job runs for 0.3 s each time.
. "$(dirname "$0")/../../lib.sh"
native ../../common/two-barriers/ranks.cpp
"$orrery" run --ranks-per-machine 2 -- "$work/ranks" "$work/enough" < /dev/null > "$work/job" 2>&1 &
launcher=$!
ready() { [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = 2 ]; }
for _ in {1..600}; do ready && break; sleep 0.05; done
ready || cannot "the job did not start"
moment=$([ -n "${CONTROL:-}" ] && echo 0.3 || echo 0.002)
for _ in {1..10}; do
  kill -TSTP $launcher && sleep 1 && kill -CONT $launcher && sleep $moment || break
done 2> /dev/null
touch "$work/enough"
wait $launcher
status=$?
grep -v '^ready' "$work/job"
((status == 0)) || broken "the job ended with $status"
held "the job ended with 0"
