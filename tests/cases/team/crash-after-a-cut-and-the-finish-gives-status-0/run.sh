#!/usr/bin/env bash
# Bug: A real machine is cut off for 17 s, comes back, and works in the team again. Much later the team finishes, and that machine is killed amid its rank's
#   last work, which is never done. The other launchers say nothing, and exit with 0.
# Found by: the independent test of the fixes to teams, by a model.
# Kind: wrong answer (the exit status)
# Takes: two ordinary faults, any time apart
# Promise: docs/recovery.md: "The job exits with 0 if the team has finished and no rank fails after hearing that. The loss of such a rank's machine gives
#   the status 1." (T31)
# Cause: src/launch/machine_team.cpp, Machine::team_failure, ignores the agent's last_work_is_lost if the hub has decided. But the hub's link to that
#   machine ended for good in the cut, so it never heard of the last work, and Verdict::hear_hub takes its `undecided` for a decision too.
# Fix: Go by the hub only if it gave a verdict, and by the agents after `undecided`.
# Seen: 2 of 2 runs, and the control in 0 of 1.
#   With CONTROL=1 the cut lasts 8 s.
. "$(dirname "$0")/../../lib.sh"
native ../../common/last-work-behind-a-cut/ranks.cpp
hosts 3
for m in 0 1 2; do
  on $m timeout 70 "$orrery" run --on-failure recover --machines 3 --machine-index $m --meet "$(address 0):7000" \
    -- "$work/ranks" "$work" > "$work/log-$m" 2>&1 &
  launcher[m]=$!
done
await() {
  for _ in {1..1000}; do tail -n 1 "$work/log-$1" 2> /dev/null | grep -q "$2" && return; sleep 0.02; done
  cannot "machine $1 never said '$2'"
}
outage() {
  sever 0 2
  sever 1 2
  if [ -n "${CONTROL:-}" ]; then sleep 8; else sleep 17; fi
  heal
}
await 0 '^confirmed with 3'
outage
await 0 '^confirmed with 3'
touch "$work/finish"
for m in 0 1 2; do await $m '^the team has finished'; done
sleep 1
mapfile -t victims < <(processes_on 2)
{ kill -KILL "${victims[@]}"; wait "${launcher[2]}"; } 2> /dev/null
touch "$work/end"
for m in 0 1; do wait "${launcher[m]}"; statuses+=($?); done
grep -hv '^confirmed' "$work"/log-?
[ "${statuses[*]}" = "1 1" ] || broken "a machine was killed amid its last work, and the other launchers exited with ${statuses[*]}"
held "both other launchers exited with 1"
