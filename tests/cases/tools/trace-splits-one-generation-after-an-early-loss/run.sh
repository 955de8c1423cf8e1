#!/usr/bin/env bash
# Bug: A team loses a rank before any step is marked. The next generation's three ranks take ten independent steps each, starting 0.3 s apart.
#   The trace takes each rank for a generation: it reports 30 steps, and calls the slow step 5 "Step 25".
# Found by: the independent test of a fix, by a model.
# Kind: untrue report, minor
# Takes: one fault
# Promise: docs/inspecting.md: "A step ends when the last rank marks it", and "A team's steps are numbered in the order taken".
# Cause: since 8419dc14, find_series (src/cli/trace/critical_path.cpp) guesses the generations from the overlap of the marks after any recovery.
#   With CONTROL=1 nobody is killed.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
kill='kill'; [ -z "${CONTROL:-}" ] || kill=
timeout 60 "$orrery" run --machines 4 --spare-machines 1 --restarts-per-minute 0 --on-failure recover --trace "$work/trace.json" -- "$work/ranks" 300 $kill > "$work/job" 2>&1 || cannot "the job failed: $(cat "$work/job")"
grep '^orrery\|^Step' "$work/job"
count=$(sed -nE 's/^orrery: ([0-9]+) steps took.*/\1/p' "$work/job")
[ -n "$count" ] || cannot "no steps are reported"
((count == 10)) || broken "one generation took 10 steps, and the trace has $count"
held "the trace has 10 steps"
