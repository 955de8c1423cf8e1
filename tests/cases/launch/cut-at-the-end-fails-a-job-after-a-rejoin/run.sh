#!/usr/bin/env bash
# Bug: Machine 0 has rejoined, so the job has no hub. Machine 1 is cut off for 6 s, and meanwhile the ranks end with 0. The launchers exit with 1.
#   Without the rejoin, the same cut gives 0.
# Promise: docs/running.md: "The launchers of real machines all give the whole job's status", and "0: Every rank's last run ended with 0".
# Cause: A finished agent exited as soon as the others were lost, where a hub waits for 15 s. With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
hosts 3

# start MACHINE NAME OPTIONS...: its rank waits for the file NAME.go.
start() {
  local m=$1 name=$2; shift 2
  on $m timeout 60 "$orrery" run -v --on-failure continue --pmix off --machine-index $m "$@" -- \
    sh -c "echo ready; until [ -e $work/$name.go ]; do sleep 0.02; done" > "$work/$name" 2>&1 &
  launcher[m]=$!
}
await_ready() {
  for _ in {1..400}; do grep -qs '^ready' "$work/$1" && return; sleep 0.05; done
  cannot "$1 did not start"
}

for m in 0 1 2; do start $m first-$m --machines 3 --meet "$(address 0):7000"; done
for m in 0 1 2; do await_ready first-$m; done
{ kill -KILL $(processes_on 0); wait "${launcher[0]}"; } 2> /dev/null
start 0 second --rejoin "$(sed -n 's/.*agent of machine 1 is process .* at //p' "$work/first-1")"
await_ready second
# With EARLY=1 the others know that machine 1 has finished, and only that one is left in doubt.
[ -z "${EARLY:-}" ] || touch "$work/first-1.go"
sleep 1
[ -n "${CONTROL:-}" ] || ip -n "$net-hub" link set port1 nomaster
touch "$work"/{first-1,first-2,second}.go
sleep "${CUT:-6}"
ip -n "$net-hub" link set port1 master switch

for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done
grep -h 'is gone' "$work"/{first-1,first-2,second}
[ "${statuses[*]}" = "0 0 0" ] || broken "every rank ended with 0, and the launchers with ${statuses[*]}"
held "all 3 launchers exited with 0"
