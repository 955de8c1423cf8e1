#!/usr/bin/env bash
# Bug: A team has finished, and its ranks do last work of their own. One real machine is cut off for 17 s, and the cut heals. Later every rank ends with 0.
#   Two launchers say that the machine "was lost after the team had finished" and exit with 1, and that machine's own exits with 0. The code before the
#   check for lost last work gives 0 at all three.
# Found by: the independent test of the fixes to teams, by a model.
# Kind: false error
# Takes: one ordinary fault
# Promise: docs/recovery.md: "The job exits with 0 if the team has finished and no rank fails after hearing that". Only a machine that is cut off at the
#   end is excused. docs/running.md: "The launchers of real machines all give the whole job's status". (T6)
# Cause: src/launch/hub.cpp: Hub::lose calls check_last_work when a link has been silent for 15 s, and that failure is final. Under `recover` the machine
#   is still in the job, and the agents later learn that it has ended well.
# Fix: Among real machines, let the end of a link be only a doubt, which the agents' word at the job's end settles.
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
touch "$work/finish"
for m in 0 1 2; do await $m '^the team has finished'; done
sleep 1
outage
sleep 2
touch "$work/end"
for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done
grep -hv '^confirmed' "$work"/log-?
[ "$(cat "$work"/log-? | grep -c '^the last work is done')" = 3 ] || broken "a rank did not get to do its last work"
[ "${statuses[*]}" = "0 0 0" ] || broken "every rank ended with 0 after the cut had healed, and the launchers exited with ${statuses[*]}"
held "all 3 launchers exited with 0"
