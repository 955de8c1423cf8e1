#!/usr/bin/env bash
# Bug: A job's ranks finish 400 operations, leave cleanly and return 3. The trace lacks the last 50 ms, and shows finished operations as "unfinished".
#   So whenever a rank's failure stops a job, the trace is likely to lack what led to it.
# Promise: docs/inspecting.md: `--trace` writes a timeline of every transfer, and "lacks the last 50 ms of an agent that was killed". Nobody but the launcher
#   itself has killed one here. (I3)
# Cause: src/launch/machine_stop.cpp, wind_down: every stop ends the agent with SIGKILL, before it has written its last batch. With CONTROL=1 the ranks return 0.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
short=0
for run in 1 2 3 4 5; do
  timeout 20 "$orrery" run --machines 2 --trace "$work/trace.json" -- "$work/ranks" "$([ -n "${CONTROL:-}" ] && echo 0 || echo 3)"
  (($(grep -c '"outcome":"success","tag":"7"' "$work/trace.json") == 400)) || ((++short))
done
((short == 0)) || broken "$short of 5 traces lack operations"
held "all 5 traces have all 400 operations"
