#!/usr/bin/env bash
# Bug: On real machines FILE.parts/ is kept. A second job with the same --trace FILE, whose agent leaves no part (here the meeting never fills), has
#   FILE written from the earlier job's parts, and says "FILE has N operations; open it". None of them is of this job, which never ran.
# Promise: docs/inspecting.md: --trace writes the timeline of the job that was run. (I3)
# Cause: src/cli/trace_command.cpp, run_traced, and trace/recording.cpp, Recording::read: "this job" is whichever part has the latest calendar time,
#   and "never ran" is an empty folder. With CONTROL=1 the folder is removed between the jobs.
. "$(dirname "$0")/../../lib.sh"
hosts 2
native ../../common/reductions/ranks.cpp
touch "$work/enough"
run() { local m=$1; shift; on $m timeout 20 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --trace "$work/t.json" "$@" -- "$work/ranks" "$work/enough"; }
run 1 > /dev/null 2>&1 &
run 0 > /dev/null 2>&1 && wait $! || cannot "the first job failed"
rm "$work/t.json"
[ -z "${CONTROL:-}" ] || rm -r "$work/t.json.parts"
run 0 --meet-timeout 1 2>&1 | tee "$work/second"
! grep -q 'operations; open it' "$work/second" || broken "a job that never started was given a trace of $(grep -o '[0-9]* operations' "$work/second")"
held "no trace for a job that never started"
