#!/bin/bash
# Bug: Two libfabric processes ask for FI_DELIVERY_COMPLETE, which the provider offers. Each sends 8 bytes, waits for the completion, and then receives.
#   Both wait for ever. Over libfabric's own tcp they finish.
# Promise: P7. fi_cq(3) on FI_DELIVERY_COMPLETE: "an application may need to provide a receive buffers in order to retrieve messages that were buffered
#   by the provider". Only FI_MATCH_COMPLETE depends on a receive. docs/mpi.md lists no such difference.
# Cause: is_synchronous in src/provider/endpoint.hpp takes both flags for a synchronous send.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 -w "$here/swap.c" -lfabric -o "$work/swap" || cannot "swap.c does not compile"
export FI_PROVIDER_PATH=$build/lib/libfabric ORRERY_LISTEN=127.0.0.1 ORRERY_SECRET=$(head -c 16 /dev/urandom | base64)
[ "$("$work/swap" "tcp;ofi_rxm" delivery)" = completed ] || cannot "the control over tcp failed"
[ "$("$work/swap" orrery transmit)" = completed ] || cannot "the control with FI_TRANSMIT_COMPLETE failed"
said=$("$work/swap" orrery delivery)
[ "$said" = completed ] && held "the send completed before its receive was posted"
[ "$said" = waits ] && broken "a send of 8 bytes had not completed after 8 s"
cannot "$said"
