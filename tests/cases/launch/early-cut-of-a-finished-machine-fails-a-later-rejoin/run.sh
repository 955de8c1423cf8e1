#!/usr/bin/env bash
# Bug: Machine 2's ranks have ended well, and it is cut off for 5 s. Any time after that has healed, machine 1 crashes and comes back with --rejoin.
#   Every rank's last run ends with 0, but launchers exit with 1 and call healthy machines gone.
# Promise: docs/running.md: "0: Every rank's last run ended with 0", and "The launchers of real machines all give the whole job's status". Only a machine
#   that never came back, or that "has been cut off for 15 s when the job ends", may give 1.
# Cause: A finished agent exits for good once the others are lost for 3.5 s, unless it knows of a rejoin already (Ending::waits_out_cuts). Its
#   launcher then relies on the hub, which can't speak for a later rejoin. With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
hosts 3
policy=${POLICY:-restart}

# start MACHINE NAME OPTIONS...: its rank waits for the file NAME.go.
start() {
  local m=$1 name=$2; shift 2
  on $m timeout 60 "$orrery" run -v --on-failure $policy --pmix off --machine-index $m "$@" -- \
    sh -c "echo ready; until [ -e $work/$name.go ]; do sleep 0.02; done" > "$work/$name" 2>&1 &
  launcher[m]=$!
}
await_ready() {
  for _ in {1..400}; do grep -qs "^ready" "$work/$1" && return; sleep 0.05; done
  cannot "$1 did not start"
}

for m in 0 1 2; do start $m first-$m --machines 3 --meet "$(address 0):7000"; done
for m in 0 1 2; do await_ready first-$m; done
touch "$work/first-2.go"
sleep 1
[ -n "${CONTROL:-}" ] || ip -n "$net-hub" link set port2 nomaster
sleep "${CUT:-5}"
ip -n "$net-hub" link set port2 master switch
sleep "${CALM:-3}"

{ kill -KILL $(processes_on 1); wait "${launcher[1]}"; } 2> /dev/null
start 1 second --rejoin "$(sed -n 's/.*agent of machine 0 is process .* at //p' "$work/first-0")"
await_ready second
sleep 1
touch "$work"/{first-0,second}.go

for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done
grep -h 'is gone\|not known' "$work"/{first-0,second,first-2}
[ "${statuses[*]}" = "0 0 0" ] || broken "every rank's last run ended with 0, and the launchers with ${statuses[*]}"
held "all 3 launchers exited with 0"
