#!/bin/bash
# Bug: A short broadcast succeeds at its root, which exits without `leave`. The same broadcast fails at a member that enters later. docs/collectives.md admits that.
# Promise: The brief, promise 4: an operation "never reports success unless it really succeeded." (B12, arguably)
# Cause: The exit counts as a crash, so the root's message is set aside and the group is broken before the member enters. With CONTROL=1 the root leaves.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout -k 2 60 "$orrery" run --machines 2 --on-failure continue -- "$work/case" ${CONTROL:+control} > "$work/said" 2> "$work/job" < /dev/null
grep -q '^the root has succeeded' "$work/said" || cannot "the root did not succeed: $(cat "$work/job")"
verdict=$(grep -m 1 -E '^(held|broken): ' "$work/said") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
