#!/bin/bash
# Bug: No fault. A libfabric master has inserted a worker on another host, which has nothing to send, closes its endpoint and exits.
#   The master's next receive from any source fails with FI_EHOSTUNREACH.
# Promise: docs/contract.md: "A sender that leaves cleanly has not died", and "nobody's wildcard fails".
# Cause: An insertion makes no link, and the worker's agent ends with its last endpoint. It ended without telling of the leave.
#   With CONTROL=1 the worker sends a message first.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 -w "$here/talk.c" -lfabric -o "$work/talk" || cannot "talk.c does not compile"
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
await() { for _ in {1..1200}; do [ -s "$work/$1" ] && return; sleep 0.05; done; cannot "no $1"; }

on 0 "$work/talk" "$work" master insert=worker mark=inserted await=go ${CONTROL:+receive=any} receive=any mark=done > "$work/said" &
on 1 "$work/talk" "$work" worker insert=master await=inserted ${CONTROL:+send=8} mark=closing await=close close=now > /dev/null &
worker=$!
await closing
echo "connections before the close: $(on 0 ss -Htn state established | wc -l)"
touch "$work/close"
wait $worker || cannot "the worker could not close"
for _ in {1..200}; do [ -z "$(processes_on 1)" ] && break; sleep 0.05; done
touch "$work/go"
await done
grep -q error "$work/said" && broken "a receive from any source failed, though the only peer had closed in good order"
held "no receive failed"
