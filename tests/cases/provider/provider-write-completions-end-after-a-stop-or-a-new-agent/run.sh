#!/bin/bash
# Bug: A libfabric target is stopped for 5 s, or its agent is replaced, before it has any peer. It then works as ever, but never again gets the
#   completion of a peer's fi_writedata. Each such write succeeds at its origin, with FI_DELIVERY_COMPLETE, and neither side gets an error.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: lost data
# Takes: one fault
# Promise: docs/contract.md, 4: an operation "never hangs, and it never reports success unless it really succeeded". docs/provider.md has remote data
#   (row P7), and rules out a new agent only for "an endpoint that has inserted an address".
# Cause: The remote data is a message to the provider's own wildcard receive. Endpoint::take_write_notice in src/provider/one_sided.cpp posts that again
#   only after a success or a peer's loss. After self_stopped or agent_lost it is dropped in silence, and the agent goes on taking the notices.
# Fix: Post it again whenever the endpoint can go on. Where it can't, put an error into the receive queue, and refuse the notices.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
native writes.c -lfabric
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
named() { for pid in $(processes_on 0); do [ "$(cat "/proc/$pid/comm")" != "$1" ] || echo "$pid"; done; }

on 0 timeout 40 "$work/writes" "$work" target > "$work/said" &
for _ in {1..200}; do [ -e "$work/opened" ] && break; sleep 0.05; done
# FAULT=agent kills the agent instead. A bystander then starts the next.
if [ -n "${CONTROL:-}" ]; then
  sleep 5
elif [ "${FAULT:-stop}" = agent ]; then
  kill -KILL "$(named orrery-agent)" || cannot "no agent"
  sleep 0.5
  mkdir "$work/aside"
  (on 0 timeout 40 "$work/writes" "$work/aside" target &) > /dev/null 2>&1
else
  target=$(named writes)
  kill -STOP "$target" || cannot "no target"
  sleep 5
  kill -CONT "$target"
fi
sleep 0.5
on 1 timeout 30 "$work/writes" "$work" origin > "$work/origin-said" &
sleep 3
touch "$work/go"
wait
grep -q 'failed.*next_completion' "$work/origin-said" && [ -z "${CONTROL:-}" ] && held "the origin got an error"
said=$(cat "$work/said")
[[ $said == "3 writes landed"* ]] || cannot "no verdict: $said"
[[ $said == *"4 of 4"* ]] || broken "$said: the message's, and none for a write"
held "$said"
