#!/usr/bin/env bash
# Bug: Each rank is a script that runs its program behind `timeout`, which makes a process group of its own. One rank is killed, by the id that the launcher
#   has printed. Its program lives on as that rank, and the successors fail with "another process has joined as this rank". The team finishes, and every
#   process that has heard so exits with 0. The last successor then gets in, is not ended as a straggler, waits out its patience, and fails the job.
# Found by: the independent test of the operator's tools, by a model.
# Promise: docs/recovery.md: "The job exits with 0 if the team has finished and no rank fails after hearing that", and "Ranks that haven't heard 5 s later
#   are ended".
# Cause: src/launch/machine.cpp: a restart ends only the failed rank's process group. src/launch/machine_team.cpp: `on_team_note` books the old program's
#   `finished` to the rank, and so to a successor that has heard nothing.
#   With CONTROL=1 it is `timeout --foreground`, which makes no group.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 60 "$orrery" run -v --on-failure recover --machines 3 --pmix off -- \
  sh -c 'timeout $1 100 "$0"; exit $?' "$work/ranks" "${CONTROL:+--foreground}" > "$work/log" 2>&1 &
job=$!
for _ in {1..1000}; do grep -qs '^confirmed' "$work/log" && break; sleep 0.02; done
grep -q '^confirmed' "$work/log" || cannot "no checkpoint was confirmed"
kill -KILL "$(sed -n 's/^orrery: rank 1 is process //p' "$work/log")" || cannot "rank 1 was not there"
wait $job
status=$?
grep -v 'is process\|^confirmed' "$work/log"
grep -q '^the team has finished' "$work/log" || cannot "the team did not finish"
((status == 0)) || broken "the team finished after one killed rank, and the job ended with $status"
held "the job ended with 0"
