#!/usr/bin/env bash
# Bug: A team has finished. Rank 1 ends its last work with 0, during a cut of under 2 s between machines 1 and 2 alone, and machine 0 hears of that.
#   Machine 1 then dies and rejoins while rank 2 still works. No rank fails, but all launchers exit with 1: "a rank failed with status 1".
#   Without the rejoin the status is 0.
# Found by: the independent test of the operator's side, by a model.
# Kind: false error
# Takes: several faults
# Promise: docs/recovery.md: "The job exits with 0 if the team has finished and no rank fails after hearing that." docs/running.md: "A shorter cut changes no
#   status". (T6, R33)
# Cause: Termination::hear in src/core/membership/termination.cpp takes a later start for proof that the last work is lost, and notes a status that nothing
#   takes back. 79451d34 lets another machine's word overrule that doubt only in misses_last_work.
#   With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 3
start() {
  on "$1" timeout -k 2 45 "$orrery" run -v --on-failure recover --machine-index "$@" -- "$work/ranks" "$work" >> "$work/log-$1" 2>&1 < /dev/null &
  launcher[$1]=$!
}
await() {
  for ((i = 0; i < 500; ++i)); do grep -q "$2" "$work/log-$1" && return; sleep 0.02; done
  cannot "machine $1 never said '$2'"
}
for m in 0 1 2; do start $m --machines 3 --meet "$(address 0):7000"; done
for m in 0 1 2; do await $m 'has finished'; done
sleep 0.5
[ -n "${CONTROL:-}" ] || sever 1 2
touch "$work/end-1"
await 1 'is done'
sleep 1
kill -KILL $(processes_on 1)
wait "${launcher[1]}"
[ -n "${CONTROL:-}" ] || heal
start 1 --rejoin "$(grep -om1 '10\.78\.0\.1:[0-9]*' "$work/log-0")"
await 0 'has rejoined'
sleep 1
touch "$work/end-0" "$work/end-2"
for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done
grep -v 'is process' "$work"/log-?
[ "${statuses[*]}" = "0 0 0" ] || broken "every rank ended well, and the launchers gave ${statuses[*]}"
held "all launchers gave 0"
