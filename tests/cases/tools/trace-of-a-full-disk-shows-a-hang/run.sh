#!/usr/bin/env bash
# Bug: The disk fills while agents record. The job ends well. Its trace has a third of the operations, no mark where it stopped, and mostly some that are
#   "unfinished" to the end, exactly as in a job that hung. `orrery trace` exits with 0 and doesn't say that it is partial. The agent's one line goes to
#   the job's standard error, which under mpirun and srun, as here, is /dev/null.
# Promise: docs/inspecting.md: an agent "marks where it stopped" (said of the cap of 256 MB), and an unfinished slice is what a hung job "waited for". (I3)
# Cause: src/agent/insight/trace_file.cpp, write_until_closed, just returns, and src/cli/trace/recording.cpp can't tell such a file from a whole one.
#   With CONTROL=1 the disk is large enough.
. "$(dirname "$0")/../../lib.sh"
unshare --mount true || lacks "mount namespaces"
native ranks.cpp
mkdir "$work/disk"
unshare --mount sh -c "mount -t tmpfs -o size=$([ -n "${CONTROL:-}" ] && echo 64m || echo 256k) disk $work/disk &&
  ORRERY_TRACE_FOLDER=$work/disk timeout 25 mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none -x ORRERY_TRACE_FOLDER -n 2 $work/ranks &&
  sleep 1 && $orrery trace $work/disk $work/trace.json" > "$work/said" 2>&1 || cannot "the job or the merge failed: $(cat "$work/said")"
cat "$work/said"
count() { jq "[.traceEvents[] | select($1)] | length" "$work/trace.json"; }
shown=$(count '.cat == "transfer"') hung=$(count '.args.outcome == "unfinished"')
((shown == 4000 || $(count '.ph == "i"') > 0)) || broken "the trace has $shown of 4000 operations, $hung of them as unfinished, and no mark"
held "the trace has $shown of 4000 operations"
