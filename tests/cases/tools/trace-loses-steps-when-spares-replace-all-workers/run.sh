#!/usr/bin/env bash
# Bug: The one working rank of a team is killed, and a spare takes over. Step 15 takes 900 ms, but the trace has only 6 steps, the slowest of about 20 ms.
# Found by: the independent test of teams and the operator's tools, by a model.
# Kind: untrue report, minor
# Takes: one fault
# Promise: docs/inspecting.md: "A team's steps are numbered in the order taken, through all its generations", and the five slowest are explained.
# Cause: find_series (src/cli/trace/critical_path.cpp) takes all marks for one generation if no process has marked at two endpoints.
#   With CONTROL=1 there are two slots, so one process works in both generations.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
slots=${SLOTS:-1}; [ -z "${CONTROL:-}" ] || slots=2
timeout 60 "$orrery" run --ranks-per-machine 3 --restarts-per-minute 0 --on-failure recover --trace "$work/trace.json" -- "$work/ranks" $slots > "$work/job" 2>&1 || cannot "the job failed: $(cat "$work/job")"
cat "$work/job"
longest=$(sed -nE 's/^Step .* took ([0-9]+)\..*/\1/p' "$work/job" | sort -n | tail -n 1)
[ -n "$longest" ] || cannot "no step is explained"
((longest >= 800)) || broken "a step took 900 ms, and the trace's slowest took $longest ms"
held "the slowest step took $longest ms"
