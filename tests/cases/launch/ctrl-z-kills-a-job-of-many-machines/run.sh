#!/usr/bin/env bash
# Bug: A job of 250 simulated machines on 4 cores, with no wrapper, gets Ctrl-Z for 1 s. Ranks kill their agents, and the job ends with 137.
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R3)
# Cause: Each machine reads all of /proc in signal_descendants (src/launch/children.cpp). With CONTROL=1 there is no Ctrl-Z.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
machines=${MACHINES:-250}
"$orrery" run --machines $machines --ranks-per-machine 2 -- "$work/ranks" "$work/enough" < /dev/null > "$work/job" 2>&1 &
launcher=$!
ready() { [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = $((2 * machines)) ]; }
for _ in {1..1200}; do ready && break; kill -0 $launcher 2> /dev/null || break; sleep 0.1; done
lost=$(grep -m 1 -E 'exited with status 1;|is gone|killed by' "$work/job") && broken "a barrier failed as the job started, with no fault: $lost"
ready || cannot "the job did not start: $(grep -v '^ready' "$work/job" | head -n 3)"
[ -n "${CONTROL:-}" ] || kill -TSTP $launcher
sleep "${PAUSE:-1}"
[ -n "${CONTROL:-}" ] || kill -CONT $launcher
sleep 6
touch "$work/enough"
wait $launcher
status=$?
grep -v '^ready' "$work/job" | tail -3
((status == 0)) || broken "the job ended with $status"
held "the job ended with 0"
