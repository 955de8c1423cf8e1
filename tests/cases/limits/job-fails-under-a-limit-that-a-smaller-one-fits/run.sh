#!/usr/bin/env bash
# Bug: A job that runs under `ulimit -v` of 70 MB fails under 85 or 100 MB: its ranks are refused, or its agent aborts on std::bad_alloc.
# Promise: docs/inspecting.md: the doctor's "exit status is 1 if a job would fail", which it can't know if a job fails by chance. (I5)
# Cause: src/agent/sessions.cpp gave half of the agent's address space to one rank's arena, and the C library took 64 MB for a thread's heap.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
failed=
for megabytes in 85 100 110 130 170; do
  (ulimit -v ${megabytes}000; exec timeout 25 "$orrery" run --pmix off --machines 3 --ranks-per-machine 4 -- "$work/ranks") > "$work/job" 2>&1 && continue
  failed+=" $megabytes"
  head -n 1 "$work/job"
done
[ -z "$failed" ] || broken "the job failed under these limits, in MB:$failed"
held "the job ran under every limit"
