#!/usr/bin/env bash
# Bug: The ranks of machines 1 and 2 have ended well, and machine 2 is cut off for 5 s. Later machine 1 crashes and is brought back with --rejoin. While its
#   rank still runs, machine 2's launcher exits with 0. That rank then fails with 3, which the other two launchers give.
# Promise: docs/running.md: "The launchers of real machines all give the whole job's status, and none gives 0 unless it knows that every machine has finished."
# Cause: Machine 2's agent has exited for the cut, so nothing tells its launcher of the rejoin. The hub knows of it, but still gives the verdict 0 for the starts
#   that came to the meeting (Hub::give_verdict_if_all_have_finished). With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
hosts 3
policy=${POLICY:-continue}

# start MACHINE NAME OPTIONS...: its rank waits for the file NAME.go.
start() {
  local m=$1 name=$2; shift 2
  on $m timeout 60 "$orrery" run -v --on-failure $policy --pmix off --machine-index $m "$@" -- \
    sh -c "echo ready; until [ -e $work/$name.go ]; do sleep 0.02; done; [ $name != second ] || exit 3" > "$work/$name" 2>&1 &
  launcher[m]=$!
}
await_ready() {
  for _ in {1..400}; do grep -qs "^ready" "$work/$1" && return; sleep 0.05; done
  cannot "$1 did not start"
}

for m in 0 1 2; do start $m first-$m --machines 3 --meet "$(address 0):7000"; done
for m in 0 1 2; do await_ready first-$m; done
touch "$work"/first-{1,2}.go
sleep 1
[ -n "${CONTROL:-}" ] || ip -n "$net-hub" link set port2 nomaster
sleep "${CUT:-5}"
ip -n "$net-hub" link set port2 master switch
sleep "${CALM:-3}"

{ kill -KILL $(processes_on 1); wait "${launcher[1]}"; } 2> /dev/null
start 1 second --rejoin "$(sed -n 's/.*agent of machine 0 is process .* at //p' "$work/first-0")"
await_ready second
sleep 1
touch $work/first-0.go; sleep 3; touch $work/second.go

for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done
[ "${statuses[*]}" = "3 3 3" ] || broken "a rank failed with 3, and the launchers ended with ${statuses[*]}"
held "all 3 launchers exited with 3"
