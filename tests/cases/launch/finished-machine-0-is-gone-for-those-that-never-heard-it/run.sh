#!/usr/bin/env bash
# Bug: In a job of 70 real machines under `continue`, machine 0's rank ends with 0, and that machine is switched off 3 s later. All other ranks end with 0
#   too. A few launchers exit with 0. The rest say "machine 0 is gone", and exit with 1. With just six machines, one launcher does so in some runs.
# Found by: the independent test of the operator's tools, by a model.
# Promise: docs/running.md: the status 0 means "Every rank's last run ended with 0", "The launchers of real machines all give the whole job's status", and
#   "a native job no longer needs machine 0 once it has started".
# Cause: src/core/membership/termination.cpp: after a roll call, `outcome` goes by `machine.finished`, which only that machine's own heartbeats set. Those
#   have reached only the machines that were in touch with it, such as its neighbours, a power of two away. The hub, which would vouch for it, is gone.
#   With CONTROL=1 the job has five machines, which are all neighbours.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
machines=70
[ -z "${CONTROL:-}" ] || machines=5
hosts $machines
for ((m = 0; m < machines; ++m)); do
  on $m timeout 60 "$orrery" run --on-failure continue --machines $machines --machine-index $m --meet "$(address 0):7000" -- "$work/ranks" \
    > "$work/log-$m" 2>&1 &
  launcher[m]=$!
done
for _ in {1..300}; do grep -qs 'ended well' "$work/log-0" && break; sleep 0.1; done
sleep 3
{ kill -KILL $(processes_on 0); wait "${launcher[0]}"; } 2> /dev/null
for each in "${launcher[@]:1}"; do wait "$each"; statuses+=($?); done
grep -h '^orrery' "$work"/log-*
(($(cat "$work"/log-* | grep -c '^a rank has ended well') == machines)) || cannot "not every rank has ended well"
ended_by_itself "${statuses[@]}"
failures=$(printf '%s\n' "${statuses[@]}" | grep -cvx 0)
((failures == 0)) || broken "every rank ended with 0, and $failures of ${#statuses[@]} launchers failed"
held "all ${#statuses[@]} launchers exited with 0"
