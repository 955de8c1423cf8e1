#!/usr/bin/env bash
# Bug: Under `stop`, an agent is killed. Often the launcher says "rank 7 exited with status 9" and exits with 9, and no line names the agent.
# Promise: docs/running.md: the status is that of "the first rank or agent that failed, which a line on standard error names." (R5)
# Cause: Ranks see the agent's socket close, and one may be reaped before the agent. Machine::on_agent_ending then ignores the agent's death, as the
#   machine is stopping. With CONTROL=1 a rank is killed instead.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
victim="the agent of machine 0"; [ -z "${CONTROL:-}" ] || victim="rank 0"
for run in {1..60}; do
  : > "$work/job"
  timeout 20 "$orrery" run -v --machines 2 --ranks-per-machine 8 -- "$work/ranks" 2>> "$work/job" < /dev/null &
  for _ in {1..500}; do (($(grep -c '^ready' "$work/job") == 16)) && break; sleep 0.02; done
  kill -KILL "$(sed -n "s/^orrery: $victim is process \([0-9]*\).*/\1/p" "$work/job")" || cannot "the job did not start"
  wait $!
  status=$?
  ((status == 137)) || broken "run $run ended with $status: $(grep 'stopping the job' "$work/job")"
done
held "$victim was blamed in all 60 runs"
