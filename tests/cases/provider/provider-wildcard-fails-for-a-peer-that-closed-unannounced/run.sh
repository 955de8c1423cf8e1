#!/bin/bash
# Bug: No fault. A libfabric worker closes its endpoint and exits. A master on another host then inserts it.
#   The master's next receive from any source fails with FI_EHOSTUNREACH.
# Promise: docs/contract.md: "A sender that leaves cleanly has not died", and "nobody's wildcard fails".
# Cause: The worker's agent ended with its last endpoint, and knew of nobody to tell. What is left looks like a crash.
#   With CONTROL=1 each has inserted the other before the close.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 -w "$here/../provider-wildcard-fails-for-an-idle-peer-that-closed/talk.c" -lfabric -o "$work/talk" || cannot "talk.c does not compile"
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
await() { for _ in {1..1200}; do [ -s "$work/$1" ] && return; sleep 0.05; done; cannot "no $1"; }

on 0 "$work/talk" "$work" master ${CONTROL:+insert=worker} mark=ready await=go insert=worker receive=any mark=done > "$work/said" &
on 1 "$work/talk" "$work" worker ${CONTROL:+insert=master} await=ready close=now > /dev/null &
wait $! || cannot "the worker could not close"
for _ in {1..200}; do [ -z "$(processes_on 1)" ] && break; sleep 0.05; done
touch "$work/go"
await done
grep -q error "$work/said" && broken "a receive from any source failed, though the only peer had closed in good order"
held "no receive failed"
