#!/bin/bash
# Bug: With no fault, a libfabric program closes its endpoint while it still has registered memory, and later opens another in the domain.
#   Sends to the closed endpoint succeed, a receive that names it waits for ever, and the new endpoint receives the messages that were sent to
#   the old one. With PROVIDER='tcp;ofi_rxm' the new endpoint gets only its own.
# Promise: docs/contract.md 1: "A message addressed to one incarnation never reaches another", and a receive that names a leaver "fails with
#   peer left" (C3, C7, P4).
# Cause: While a region holds the native endpoint, closing only flushes it (src/provider/endpoint.cpp). The next target endpoint is given
#   that same native endpoint, with its address and queues (src/provider/domain.cpp).
# Fix: Closing always leaves, and the domain's regions are exposed again for the next target.
. "$(dirname "$0")/../../lib.sh"
hosts 1
gcc -O1 -w "$here/reopen.c" -lfabric -o "$work/reopen" || cannot "reopen.c does not compile"
FI_PROVIDER_PATH=$build/lib/libfabric ORRERY_LISTEN=127.0.0.1 on 0 timeout 28 "$work/reopen" ${CONTROL:+control} | tee "$work/out"
grep -q "the new endpoint received" "$work/out" || cannot "the new endpoint received nothing"
count=$(grep -c "closed endpoint: Success\|still waits\|received: for the old\|received: after" "$work/out")
((count == 0)) || broken "$count of 3 steps treated the closed endpoint as open"
held "the closed endpoint was gone, and the new one got its own message"
