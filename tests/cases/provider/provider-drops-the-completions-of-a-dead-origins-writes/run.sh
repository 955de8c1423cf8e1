#!/bin/bash
# Bug: Ten calls of fi_writedata succeed with FI_DELIVERY_COMPLETE while their target computes, and a second later the origin is killed. The target has
#   all ten writes in its memory, but its queue gives one completion and no error. The remote data of nine is gone.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: lost data
# Takes: one fault
# Promise: docs/provider.md: "automatic progress", and queues "which never overflow" (row P7). docs/contract.md, 4: no success "unless it really succeeded".
#   The contract drops a dead sender's unmatched messages, but these are finished writes, for which a program has no receive to post. That is implied.
# Cause: The remote data is a message, and Endpoint::await_write_notice in src/provider/one_sided.cpp keeps one receive for those, which is posted again
#   only when the program reads a queue. The other nine are unmatched at the loss, and Peers::acknowledge_silently gives the origin up, which drops them.
# Fix: Keep the notices that have arrived across their sender's loss, or take them in without a call. At the least, put an error into the queue.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
native writes.c -lfabric
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
fate=dies
[ -z "${CONTROL:-}" ] || fate=lives
on 1 timeout 30 "$work/writes" "$work" $fate 2> /dev/null &
said=$(on 0 timeout 30 "$work/writes" "$work" target)
[[ $said == "10 writes"* ]] || cannot "no verdict: $said"
[[ $said == *"10 completions"* ]] || broken "$said"
held "$said"
