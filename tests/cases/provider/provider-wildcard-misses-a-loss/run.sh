#!/bin/bash
# Bug: A libfabric program has one endpoint for both messages and remote memory, which is what the provider offers by default. Its peer dies
#   while it has no receive posted, and it polls its queue. A receive from any source that it posts afterwards waits for ever, and no call ever
#   reports the loss. Open MPI doesn't meet this, as it opens separate endpoints.
# Promise: src/provider/peers.hpp and journal/mpi-through-a-provider.md: a loss is acknowledged "once any call has reported a loss", so that
#   "the application hears of it at least once". docs/contract.md: "A wildcard receive fails within 5 s of losing any member of its context".
# Cause: src/provider/one_sided.cpp:107. The provider's own receive for the notices of fi_writedata fails for the loss, and take_write_notice
#   acknowledges it although the application has been told nothing.
# Fix: Remember there that the loss is untold, fail the application's next wildcard receive or peek with it, and forget it in note_failure.
#   That was tried, in ten lines, and this case then passes.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 "$here/wildcard.c" -lfabric -o "$work/wildcard" || cannot "wildcard.c does not compile"
export FI_PROVIDER_PATH=$build/lib/libfabric ORRERY_LISTEN=127.0.0.1 ORRERY_SECRET=$(head -c 16 /dev/urandom | base64)
control=$(timeout 40 "$work/wildcard" messages)
[ "$control" = told ] || cannot "the control, without remote memory, said: $control"
said=$(timeout 40 "$work/wildcard" everything)
[ "$said" = told ] && held "the wildcard failed for the loss"
[ "$said" = "never told" ] && broken "the wildcard still waited 9.5 s after its only peer had died"
cannot "$said"
