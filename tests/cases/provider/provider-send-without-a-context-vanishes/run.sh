#!/bin/bash
# Bug: Under FI_SELECTIVE_COMPLETION, a plain fi_tsend of up to 8 KB with a null context is turned into an injection. Across a cut it is lost
#   with no error entry, though it asked for FI_DELIVERY_COMPLETE. With CONTROL=1 the sends have a context.
# Found by: the independent test of MPI and the provider, by a model.
# Promise: 4, "completes with an error within 5 seconds". docs/provider.md: "Every send meets `FI_DELIVERY_COMPLETE`."
# Cause: `Endpoint::send` (src/provider/messages.cpp) injected without asking for FI_INJECT.
. "$(dirname "$0")/../../lib.sh"
native send.c -lfabric
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
kind=null
[ -z "${CONTROL:-}" ] || kind=context
on 1 timeout 30 "$work/send" "$work" receiver 2> /dev/null &
on 0 timeout 30 "$work/send" "$work" $kind > "$work/said" &
for _ in {1..200}; do [ -e "$work/linked" ] && break; sleep 0.05; done
sever 0 1
touch "$work/cut"
wait
said=$(cat "$work/said")
[[ $said == *"of 10 sends"* ]] || cannot "no verdict: $said"
[[ $said == "10 of"* ]] || broken "$said"
held "$said"
