#!/usr/bin/env bash
# Bug: A job on one host gets Ctrl-Z while a rank is inside `Job::join` or `Endpoint::open`, and is continued over a minute later. That call fails with
#   "the agent has not answered in 60 s", and the job ends. The ranks of these five jobs open endpoints in a loop, so that some are always inside the call.
# Found by: the independent test of the launcher, by a model.
# Kind: false error
# Takes: plain use
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R24)
# Cause: src/rank/session/attachment.cpp: `attach_patience` runs on while the rank and its agent are both stopped.
# Fix: Count the wait in short looks, as the watchdog does, so that a gap of the rank's own is not held against the agent.
# Seen: 10 of 10 runs, and the control in 0 of 10.
#   With CONTROL=1 the jobs are continued after 10 s.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
for job in {1..5}; do
  "$orrery" run --machines 2 --ranks-per-machine 4 -- "$work/ranks" "$work/end" > "$work/log-$job" 2>&1 &
  launcher[job]=$!
  for _ in {1..500}; do grep -qs '^ready' "$work/log-$job" && break; sleep 0.02; done
  grep -q '^ready' "$work/log-$job" || cannot "a job did not start"
  sleep 0.2
  kill -TSTP "${launcher[job]}" || cannot "a job has ended early"
done
if [ -n "${CONTROL:-}" ]; then sleep 10; else sleep 62; fi
touch "$work/end"
kill -CONT "${launcher[@]}"
failed=0
for job in {1..5}; do wait "${launcher[job]}" || ((++failed)); done
grep -hv '^ready' "$work"/log-?
((failed == 0)) || broken "$failed of 5 jobs failed when they were continued"
held "all 5 jobs ended with 0"
