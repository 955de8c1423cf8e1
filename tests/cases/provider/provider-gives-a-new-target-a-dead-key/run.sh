#!/bin/bash
# Bug: A libfabric program registers memory, its agent is replaced, and it then opens its target endpoint. That endpoint works, but fi_mr_key still gives
#   the dead agent's key, so every access to the region fails with FI_EKEYREJECTED. The owner gets no error.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: false error
# Takes: one fault
# Promise: docs/provider.md: a region "gets a new key when the domain's next target is opened. Send fi_mr_key to the peers again" (row P27).
# Cause: MemoryRegion::expose_at in src/provider/memory_region.hpp does nothing if the native endpoint is the same object. The one that fi_mr_reg opened
#   has attached to the new agent meanwhile, with a new incarnation and no regions.
# Fix: Remember the incarnation under which the region was exposed, and compare that too.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
native key.c -lfabric
hosts 1
export FI_PROVIDER_PATH=$build/lib/libfabric
on 0 timeout 30 "$work/key" "$work" target &
for _ in {1..200}; do [ -e "$work/registered" ] && break; sleep 0.05; done
for pid in $(processes_on 0); do
  [ -z "${CONTROL:-}" ] && [ "$(cat "/proc/$pid/comm")" = orrery-agent ] && kill -KILL "$pid"
done
sleep 0.5
# The origin starts the next agent.
on 0 timeout 30 "$work/key" "$work" origin > "$work/said" &
sleep 3
touch "$work/go"
wait
said=$(cat "$work/said")
[[ $said == "the write gave"* ]] || cannot "no verdict: $said"
[[ $said == *Success ]] || broken "$said"
held "$said"
