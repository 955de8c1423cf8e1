#!/usr/bin/env bash
# Bug: Under `stop`, a rank of machine 1 fails with 3 in a cut of 9 s, and a second later one of machine 0 fails with 5. Each launcher exits with its own status.
# Promise: docs/running.md: "The launchers of real machines all give the whole job's status", which is that of the first rank that failed. (R25)
# Cause: The hub waited only 3 s for the machines' word. With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
hosts 3
for m in 0 1 2; do
  on $m timeout 60 "$orrery" run --pmix off --machines 3 --machine-index $m --meet "$(address 0):7000" -- \
    sh -c "echo ready; until [ -e $work/go-$m ]; do sleep 0.05; done; exit $((5 - 2 * m))" > "$work/job-$m" 2>&1 &
  launcher[m]=$!
done
eventually() { for _ in {1..400}; do "$@" && return; sleep 0.05; done; false; }
all_are_ready() { [ "$(cat "$work"/job-? | grep -c ^ready)" = 3 ]; }
# It is dismissed once its launcher has seen the failure.
agent_is_gone() { ! ps -o comm= -p "$(processes_on 1 | paste -sd,)" 2> /dev/null | grep -q orrery-agent; }
eventually all_are_ready || cannot "the job did not start"
[ -n "${CONTROL:-}" ] || sever 1 0
cut_at=$SECONDS
touch "$work/go-1"
eventually agent_is_gone || cannot "the rank did not fail"
sleep 1
touch "$work/go-0"
[ -n "${CONTROL:-}" ] || { sleep $((SECONDS - cut_at < 9 ? 9 - (SECONDS - cut_at) : 0)); heal; }
for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done
[ "${statuses[*]}" = "3 3 3" ] || broken "a rank failed first with 3, and the launchers ended with ${statuses[*]}"
held "all launchers exited with 3"
