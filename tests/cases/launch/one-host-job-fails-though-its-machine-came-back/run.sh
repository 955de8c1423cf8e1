#!/usr/bin/env bash
# Bug: In a job on one host under `continue`, an `orrery-machine` process is killed and brought back with --rejoin, as docs/running.md describes.
#   Every rank's last run ends with 0, and the launcher that rejoined exits with 0. The job's own launcher exits with 137.
# Promise: docs/running.md: "0: Every rank's last run ended with 0." CHANGELOG.md: "A start that --rejoin has replaced can no longer stop the job
#   or give it its status", and "Every launcher of a job exits with the status of its first failure". (R5)
# Cause: src/launch/coordinator.cpp, on_ending: machine_status_ keeps the ending of a machine's process, also once the hub has dismissed that start.
#   With CONTROL=1 the two machines have a launcher each, and the same kill and rejoin give 0.
. "$(dirname "$0")/../../lib.sh"
hosts 1
rank=(sh -c "echo ready; until [ -e $work/go ]; do sleep 0.05; done")
run() { on 0 timeout 25 "$orrery" run -v --pmix off --on-failure continue "$@" -- "${rank[@]}"; }
if [ -z "${CONTROL:-}" ]; then
  run --machines 2 >> "$work/job" 2>&1 &
else
  run --machines 2 --machine-index 1 --meet 127.0.0.1:7000 >> "$work/job" 2>&1 &
  run --machines 2 --machine-index 0 --meet 127.0.0.1:7000 >> "$work/job" 2>&1 &
fi
first=$!
for _ in {1..200}; do [ "$(grep -cs '^ready' "$work/job")" = 2 ] && break; sleep 0.05; done
agent=$(sed -n 's/.*agent of machine 1 is process \([0-9]*\) .*/\1/p' "$work/job")
[ -n "$agent" ] || cannot "the job did not start"
kill -KILL $(ps -o ppid= -p "$agent")
sleep 0.5
run --machine-index 1 --rejoin "$(sed -n 's/.*agent of machine 0 is process .* at //p' "$work/job")" > "$work/second" 2>&1 &
second=$!
for _ in {1..200}; do grep -qs '^ready' "$work/second" && break; sleep 0.05; done
sleep 1
touch "$work/go"
wait $second || cannot "the machine did not come back: $(cat "$work/second")"
wait $first || broken "the launcher that rejoined exited with 0, and the job's own with $?"
held "both launchers exited with 0"
