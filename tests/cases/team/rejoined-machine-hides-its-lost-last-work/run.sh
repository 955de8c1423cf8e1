#!/usr/bin/env bash
# Bug: A team has finished, and a real machine is killed amid its rank's last work, which is never done. It is started again with --rejoin. The other
#   launchers exit with 1 and say why. That machine's own says nothing, and exits with 0.
# Found by: the independent test of the fixes to teams, by a model.
# Kind: wrong answer (the exit status)
# Takes: one ordinary fault
# Promise: docs/recovery.md: "The loss of such a rank's machine gives the status 1." docs/running.md: "The launchers of real machines all give the whole
#   job's status". (T31)
# Cause: src/core/membership/termination.cpp: each agent keeps at_last_work_ to itself, from the lost start's own heartbeats. An agent that starts after the
#   loss has heard none, and nobody passes the loss on. Its launcher has no hub, so Machine::team_failure in src/launch/machine_team.cpp sees no failure.
# Fix: An agent that knows of lost last work should pass that on, as it does a rank's failure in job_status. A successor proves the loss at once.
# Seen: 3 of 3 runs, and the control in 0 of 1.
#   With CONTROL=1 only the rank is killed at first, and its machine a second later.
. "$(dirname "$0")/../../lib.sh"
native ../../common/last-work/ranks.cpp
hosts 3
start() {
  local m=$1; shift
  on $m timeout 60 "$orrery" run -v --on-failure recover --machine-index $m "$@" -- "$work/ranks" "$work" > "$work/log-$m" 2>&1 &
  launcher[m]=$!
}
await() {
  for _ in {1..1000}; do grep -qs "$2" "$work/log-$1" && return; sleep 0.02; done
  cannot "machine $1 never said '$2'"
}
for m in 0 1 2; do start $m --machines 3 --meet "$(address 0):7000"; done
await 0 '^confirmed with 3'
touch "$work/finish"
for m in 0 1 2; do await $m '^the team has finished'; done
[ -z "${CONTROL:-}" ] || kill -KILL "$(sed -n 's/.*rank 2 is process //p' "$work/log-2")"
sleep 1
{ kill -KILL $(processes_on 2); wait "${launcher[2]}"; } 2> /dev/null
rm "$work/log-2"
start 2 --rejoin "$(sed -n 's/.*agent of machine 1 is process .* at //p' "$work/log-1")"
await 2 'agent of machine 2 is process'
sleep 2
touch "$work/end"
for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done
grep -hv 'is process\|^confirmed' "$work"/log-?
[[ " ${statuses[*]} " != *" 0 "* ]] || broken "a rank's last work was lost with its machine, and the launchers exited with ${statuses[*]}"
held "the launchers exited with ${statuses[*]}"
