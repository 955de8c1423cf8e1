#!/usr/bin/env bash
# Bug: A job runs with `--trace` under `ulimit -f`. When an agent's trace reaches the limit, the agent is killed by SIGXFSZ and the job fails.
#   The launcher then dies of the same signal while it merges. (The arena is made small here, or the limit would kill the ranks first.)
# Promise: docs/inspecting.md: an agent that can record no more "marks where it stopped". src/agent/insight/trace_file.cpp:92 means to say "the
#   trace ends here" and carry on.
# Cause: src/agent/main.cpp:14 ignores SIGPIPE but not SIGXFSZ, and neither does `orrery`.
# Fix: Ignore SIGXFSZ in the agent and the launcher, and restore it for ranks. With CONTROL=1 it is ignored, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
(
  [ -z "${CONTROL:-}" ] || trap '' XFSZ
  ulimit -c 0 -f 8192
  timeout 60 "$orrery" run --machines 2 --allocator-bytes 1M --trace "$work/trace.json" -- "$work/ranks"
  echo $? > "$work/status"
) > "$work/job" 2>&1
grep '^orrery' "$work/job"
finished=$(grep -c '^finished' "$work/job")
((finished == 2)) || broken "$finished of 2 ranks finished"
status=$(cat "$work/status")
((status <= 1)) || broken "both ranks finished, but the launcher ended with $status"
held "both ranks finished, and the launcher ended with $status"
