#!/usr/bin/env bash
# Bug: A team has finished, and machine 0 is killed amid its rank's last work, which is never done. Six seconds later, when all know of that, machine 1's
#   agent is killed and replaced. Machine 1's launcher says nothing of the loss and exits with 0, while machine 2's exits with 1.
# Found by: the independent test of the operator's tools, by a model.
# Promise: docs/recovery.md: "The loss of such a rank's machine gives the status 1." docs/running.md: "The launchers of real machines all give the whole
#   job's status".
# Cause: src/core/membership/termination.cpp: `at_last_work_` comes only from the lost machine's own heartbeats, and dies with the agent. It goes into
#   `job_status`, which others pass on, only if that very machine rejoins. With machine 0 the hub is gone too, which would have told of it.
#   With CONTROL=1 the agent is left alone.
. "$(dirname "$0")/../../lib.sh"
native ../../common/last-work/ranks.cpp
hosts 3
await() {
  for _ in {1..1000}; do grep -qs "$2" "$work/log-$1" && return; sleep 0.02; done
  cannot "machine $1 never said '$2'"
}
for m in 0 1 2; do
  on $m timeout 60 "$orrery" run -v --on-failure recover --machines 3 --machine-index $m --meet "$(address 0):7000" -- "$work/ranks" "$work" \
    > "$work/log-$m" 2>&1 &
  launcher[m]=$!
done
await 0 '^confirmed with 3'
touch "$work/finish"
for m in 0 1 2; do await $m '^the team has finished'; done
sleep 1
{ kill -KILL $(processes_on 0); wait "${launcher[0]}"; } 2> /dev/null
sleep 6
[ -n "${CONTROL:-}" ] || kill -KILL "$(sed -n 's/.*agent of machine 1 is process \([0-9]*\).*/\1/p' "$work/log-1")"
sleep 2
touch "$work/end"
for m in 1 2; do wait "${launcher[m]}"; statuses+=($?); done
grep -hv 'is process\|^confirmed' "$work"/log-[12]
ended_by_itself "${statuses[@]}"
[ "${statuses[*]}" = "1 1" ] || broken "a rank's last work was lost with its machine, and the other launchers exited with ${statuses[*]}"
held "the launchers exited with ${statuses[*]}"
