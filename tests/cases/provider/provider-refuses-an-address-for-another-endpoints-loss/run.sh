#!/bin/bash
# Bug: A libfabric program loses its agent, and opens another endpoint on the same address vector before it closes the old one.
#   fi_av_insert then refuses the address of a live endpoint as invalid, so later addresses get other indices than the program expects.
# Promise: docs/mpi.md, The provider (P7). docs/contract.md: "A fault may cost time, never a right answer."
# Cause: Only the first endpoint of the vector was asked, and that one had no agent (src/provider/address_vector.cpp).
. "$(dirname "$0")/../../lib.sh"
hosts 1
native insert.c -w -lfabric
said=$(FI_PROVIDER_PATH=$build/lib/libfabric ORRERY_LISTEN=127.0.0.1 on 0 timeout 120 "$work/insert" ${CONTROL:+control})
case $? in
  0) held "$said" ;;
  1) broken "$said" ;;
  *) cannot "$said" ;;
esac
