#!/bin/bash
# Bug: A libfabric program loses its agent, opens another endpoint on the same address vector, and inserts a peer before the old endpoint has attached again.
#   The insertion succeeds, but the old endpoint refuses that index as invalid for good, and the peer's receive that names it neither finishes nor fails.
# Promise: docs/mpi.md, The provider (P7). docs/contract.md: "A fault may cost time, never a right answer."
# Cause: An endpoint was shown each address only once, at the insertion (src/provider/address_vector.cpp).
. "$(dirname "$0")/../../lib.sh"
hosts 2
native miss.c -w -lfabric
said=$(FI_PROVIDER_PATH=$build/lib/libfabric OTHER_HOST=/run/netns/$net-1 on 0 timeout 120 "$work/miss" ${CONTROL:+control})
case $? in
  0) held "$said" ;;
  1) broken "$said" ;;
  *) cannot "$said" ;;
esac
