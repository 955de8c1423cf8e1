#!/bin/bash
# Bug: The agent of a libfabric rank is replaced, and the rank gives out its new name before `fi_enable`. Another rank sends to it, and posts a receive that names it.
#   The send succeeds and is never delivered, and the receive neither finishes nor fails.
# Promise: docs/contract.md, 4: an operation "never hangs". docs/mpi.md, The provider: "If only one side keeps the other lost, the other's sends to it fail, and so do its receives that name it." (P8)
# Cause: `fi_getname` told the agent that the endpoint is the provider's only if it was enabled (src/provider/endpoint.cpp).
. "$(dirname "$0")/../../lib.sh"
native late.c -w -lfabric
cd "$work"
said=$(FI_PROVIDER_PATH=$build/lib/libfabric timeout 120 "$orrery" run --machines 2 --ranks-per-machine 1 --on-failure restart -- ./late ${CONTROL:+control} 2> /dev/null | paste -sd,)
[[ $said == *receive:* ]] || cannot "the job did not finish: $said"
[[ $said == *nothing* ]] && broken "$said"
held "$said"
