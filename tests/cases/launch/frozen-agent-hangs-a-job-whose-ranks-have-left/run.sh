#!/usr/bin/env bash
# Bug: An agent freezes after its ranks have left the job. All ranks end with 0, but `orrery run` waits for that agent for ever, and says nothing.
# Promise: docs/running.md: under `stop` every launcher ends "about 15 s after a machine falls silent or is frozen". (R6)
# Cause: Only a rank's keeper ends a silent agent. src/launch/machine_stop.cpp, done: a machine that lingers waits for its agent with no limit.
#   With CONTROL=1 the agent is not stopped.
. "$(dirname "$0")/../../lib.sh"
native ../../common/ring-with-status/ranks.cpp
timeout -k 1 25 "$orrery" run -v --pmix off --on-failure "${POLICY:-stop}" --machines 2 -- \
  sh -c "$work/ranks 0 && echo left && until [ -e $work/go ]; do sleep 0.05; done" > "$work/job" 2>&1 &
for _ in {1..200}; do [ "$(grep -cs '^left' "$work/job")" = 2 ] && break; sleep 0.05; done
[ -n "${CONTROL:-}" ] || kill -STOP $(sed -n 's/.*agent of machine 1 is process \([0-9]*\) .*/\1/p' "$work/job") || cannot "the job did not start"
touch "$work/go"
wait $!; status=$?
((status != 124)) || broken "the launcher had not ended after 25 s"
held "the launcher ended with $status"
