#!/bin/bash
# Bug: The agent of a libfabric endpoint that has no peers is killed. Another process of that host opens an endpoint, and so starts the next agent.
#   Seconds later the two insert each other for the first time, and sends fail both ways with FI_EHOSTUNREACH. If the survivor is first to attach to the
#   new agent, they work. Left to itself it was second in most runs. The case holds it for a moment to make that sure.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: false loss
# Takes: one fault
# Promise: docs/provider.md: "A peer that was lost stays lost, unless it had neither been inserted nor been heard from when it returned". It rules out a new
#   agent only for "an endpoint that has inserted an address".
# Cause: From reading: the new agent reports the endpoints that it has as lost and back, with agent_lost, even one that is younger than the loss. For that
#   cause src/core/endpoint/quarantines.cpp never sets returned_as_stranger, so keeps_lost holds once the peer is inserted. Peers::take_return in
#   src/provider/peers.cpp does not get that return acknowledged first.
# Fix: Report no loss of an endpoint that first attached to the new agent, or treat its return as a stranger's.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
native meet.c -lfabric
hosts 1
export FI_PROVIDER_PATH=$build/lib/libfabric
named() { for pid in $(processes_on 0); do [ "$(cat "/proc/$pid/comm")" != "$1" ] || echo "$pid"; done; }
start() {
  on 0 timeout 40 "$work/meet" "$work" "$@" >> "$work/said" &
  for _ in {1..200}; do rm "$work/opened" 2> /dev/null && return; sleep 0.05; done
  cannot "no endpoint"
}

start survivor newcomer
survivor=$(named meet)
[ -n "${CONTROL:-}" ] || kill -KILL "$(named orrery-agent)" || cannot "no agent"
sleep 0.5
kill -STOP "$survivor"
start newcomer survivor
kill -CONT "$survivor"
sleep 3
touch "$work/go"
wait
cat "$work/said"
[ "$(grep -c 'send gave' "$work/said")" = 2 ] || cannot "no verdict"
failed=$(grep -vc Success "$work/said")
((failed == 0)) || broken "$failed of 2 first sends between live endpoints of one host failed"
held "both sends succeeded"
