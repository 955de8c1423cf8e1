#!/usr/bin/env bash
# Bug: Machine 1 has rejoined. Both machines finish, and machine 0 hears machine 1's farewell and exits with 0. Machine 1's agent is killed while it waits for
#   the answer. Its successor finds nobody, and its launcher says "machine 0 is gone" and exits with 1.
# Promise: docs/running.md: "The launchers of real machines all give the whole job's status". (R25)
# Cause: An agent told its launcher how the job had ended only when it exited. With CONTROL=1 the agent is not killed.
. "$(dirname "$0")/../../lib.sh"
hosts 2
start() {
  local m=$1 name=$2; shift 2
  on $m timeout 90 "$orrery" run -v --on-failure continue --pmix off --machine-index $m "$@" -- \
    sh -c "echo ready; until [ -e $work/go-$m ]; do sleep 0.05; done; echo over" > "$work/$name" 2>&1 &
  launcher[m]=$!
}
await_line() {
  for _ in {1..400}; do grep -qs "$2" "$work/$1" && return; sleep 0.05; done
  cannot "$1 did not say '$2'"
}
for m in 0 1; do start $m first-$m --machines 2 --meet "$(address 0):7000"; done
for m in 0 1; do await_line first-$m ^ready; done
{ kill -KILL $(processes_on 1); wait "${launcher[1]}"; } 2> /dev/null
start 1 second --rejoin "$(sed -n 's/.*agent of machine 0 is process .* at //p' "$work/first-0")"
await_line first-0 "machine 1 has rejoined"
await_line second ^ready
touch "$work/go-0"
await_line first-0 ^over
# Nothing shows when machine 1 has heard that machine 0 has finished. If it hasn't, neither can exit, and the cut just heals.
sleep 2
drop 0 1
touch "$work/go-1"
for _ in {1..100}; do kill -0 "${launcher[0]}" 2> /dev/null || break; sleep 0.05; done
agent=$(sed -n 's/.*agent of machine 1 is process \([0-9]*\).*/\1/p' "$work/second")
[ -n "${CONTROL:-}" ] || kill -0 "${launcher[0]}" 2> /dev/null || kill -KILL $agent
heal
for m in 0 1; do wait "${launcher[m]}"; statuses+=($?); done
[ "${statuses[*]}" = "0 0" ] || broken "every rank ended with 0, and the launchers with ${statuses[*]}: $(tail -n 1 "$work/second")"
held "both launchers exited with 0; agents replaced: $(grep -c 'replacing it' "$work/second")"
