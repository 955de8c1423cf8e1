#!/bin/bash
# Bug: A libfabric endpoint that has peers loses its agent, and attaches to a new one that has no ledger. All its operations fail for good, but `fi_getname` gives a new name.
#   A new peer's send to that name succeeds and is never delivered, and its receive that names it neither finishes nor fails.
# Promise: docs/contract.md, 4: an operation "never hangs". docs/mpi.md, The provider: "If only one side keeps the other lost, the other's sends to it fail, and so do its receives that name it." (P8)
# Cause: The new agent serves the endpoint like any other, though the provider can never post to it (src/provider/endpoint.cpp).
. "$(dirname "$0")/../../lib.sh"
hosts 2
native dead.c -w -lfabric
said=$(FI_PROVIDER_PATH=$build/lib/libfabric OTHER_HOST=/run/netns/$net-1 on 0 timeout 120 "$work/dead" ${CONTROL:+control})
case $? in
  0) held "$said" ;;
  1) broken "$said" ;;
  *) cannot "$said" ;;
esac
