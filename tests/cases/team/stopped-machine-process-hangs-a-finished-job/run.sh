#!/usr/bin/env bash
# Bug: The process `orrery-machine` of real machine 1 is stopped while a team works. The team finishes, and all its ranks exit with 0. Nobody continues that
#   process, and the launchers of all three machines hang. On machine 0 it is continued after 5 s.
# Found by: the independent test of the operator's tools, by a model.
# Promise: docs/recovery.md: "Once the team has ended for any process, the launchers continue the job's stopped processes every 5 s, so that none holds the
#   job up", and "The job exits with 0 if the team has finished".
# Cause: src/launch/machine_team.cpp: away from the hub, `keep_waking_stragglers` runs in the machine's own process, and its coordinator hears nothing of
#   the team. Its agent goes on with its heartbeats, and is never told to finish, so the other agents wait for it, though the hub has given the machine up.
#   With CONTROL=1 it is the same process of machine 0 that is stopped.
. "$(dirname "$0")/../../lib.sh"
native ../../common/last-work/ranks.cpp
hosts 3
await() {
  for _ in {1..1000}; do grep -qs "$2" "$work/log-$1" && return; sleep 0.02; done
  cannot "machine $1 never said '$2'"
}
for m in 0 1 2; do
  on $m timeout -k 1 45 "$orrery" run -v --on-failure recover --machines 3 --machine-index $m --meet "$(address 0):7000" -- "$work/ranks" "$work" \
    > "$work/log-$m" 2>&1 &
  launcher[m]=$!
done
await 0 '^confirmed with 3'
victim=1
[ -z "${CONTROL:-}" ] || victim=0
rank=$(sed -n 's/^orrery: rank . is process //p' "$work/log-$victim")
kill -STOP "$(awk '/^PPid/ { print $2 }' "/proc/$rank/status")" || cannot "the machine's process was not there"
touch "$work/finish" "$work/end"
await 2 '^the last work is done'
sleep 2
! grep -qs '^State:.[^Z]' "/proc/$rank/status" || cannot "the stopped machine's rank has not exited"
done_at=$SECONDS
for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done 2> /dev/null
grep -hv 'is process\|^confirmed' "$work"/log-?
[ "${statuses[*]}" = "0 0 0" ] || broken "$((SECONDS - done_at)) s after the last rank, the launchers were ended with ${statuses[*]}"
held "all launchers exited with 0, $((SECONDS - done_at)) s after the last rank"
