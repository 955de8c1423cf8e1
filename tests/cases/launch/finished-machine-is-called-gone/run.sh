#!/usr/bin/env bash
# Bug: Machine 0 has rejoined, so the job has no hub. Its rank is the last to end, during a harmless cut. Its launcher exits with 0, and the
#   others with 1 and "machine 0 is gone". One lost datagram does the same.
# Promise: docs/running.md: "The launchers of real machines all give the whole job's status". docs/contract.md: a short cut causes no error.
# Cause: An agent said once that it had finished, and exited. With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
hosts 3

# start MACHINE NAME OPTIONS...: its rank waits for the file NAME.go.
start() {
  local m=$1 name=$2; shift 2
  on $m timeout 45 "$orrery" run -v --on-failure continue --pmix off --machine-index $m "$@" -- \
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
sleep 1
touch "$work"/first-{1,2}.go
sleep 1.5
[ -n "${CONTROL:-}" ] || ip -n "$net-hub" link set port0 nomaster
touch "$work/second.go"
sleep 0.5
ip -n "$net-hub" link set port0 master switch

for m in 0 1 2; do wait "${launcher[m]}" || broken "the launcher of machine $m exited with $?: $(grep -h 'is gone' "$work"/*)"; done
held "all 3 launchers exited with 0"
