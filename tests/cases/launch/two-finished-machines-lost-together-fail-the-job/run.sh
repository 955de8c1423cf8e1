#!/usr/bin/env bash
# Bug: In a job of 70 real machines under `continue`, the ranks of machine 0 and of a distant one end with 0, and both machines are switched off 3 s later.
#   All other ranks end with 0 too, but the launchers say that a machine is gone, and exit with 1.
# Found by: the author of the fix for one such machine, a model.
# Kind: false error
# Takes: two faults
# Promise: docs/running.md: the status 0 means "Every rank's last run ended with 0". (R25)
# Cause: A machine vouches for the others only if it has heard from every lost one itself, and these two have no neighbour in common. With CONTROL=1 only
#   machine 0 is switched off.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
machines=70
distant=27
hosts $machines
for ((m = 0; m < machines; ++m)); do
  flag=rest
  ((m != 0 && m != distant)) || flag=first
  on $m timeout 90 "$orrery" run --on-failure continue --machines $machines --machine-index $m --meet "$(address 0):7000" -- \
    "$work/ranks" "$work/$flag" > "$work/log-$m" 2>&1 < /dev/null &
  launcher[m]=$!
done
await() {
  for _ in {1..300}; do (($(cat "$work"/log-* | grep -c "^a rank has $2") == $1)) && return; sleep 0.1; done
  cannot "not $1 ranks have $2"
}
await $machines joined
touch "$work/first"
await 2 'ended well'
sleep 3
lost=(0)
[ -n "${CONTROL:-}" ] || lost+=("$distant")
for m in "${lost[@]}"; do kill -STOP $(processes_on "$m"); done
for m in "${lost[@]}"; do { kill -KILL $(processes_on "$m"); wait "${launcher[m]}"; } 2> /dev/null; unset "launcher[m]"; done
sleep 4
touch "$work/rest"
for each in "${launcher[@]}"; do wait "$each"; statuses+=($?); done
grep -h '^orrery' "$work"/log-* | sort | uniq -c
await $machines 'ended well'
ended_by_itself "${statuses[@]}"
failures=$(printf '%s\n' "${statuses[@]}" | grep -cvx 0)
((failures == 0)) || broken "every rank ended with 0, and $failures of ${#statuses[@]} launchers failed"
held "all ${#statuses[@]} launchers exited with 0"
