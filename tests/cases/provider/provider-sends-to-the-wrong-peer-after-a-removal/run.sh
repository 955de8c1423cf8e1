#!/bin/bash
# Bug: After fi_av_remove, a table gives the next addresses other indices than libfabric prescribes. A send to such an index succeeds, and reaches another peer.
#   With PROVIDER='tcp;ofi_rxm' it reaches the right one.
# Promise: docs/mpi.md, The provider (P7). fi_av(3): "An address is inserted at the lowest index that corresponds to an unused table location", so "the fi_addr parameter may be NULL".
# Cause: AddressVector::insert in src/provider/address_vector.cpp always appends.
# With CONTROL=1 nothing is removed, and the case passes.
. "$(dirname "$0")/../../lib.sh"
hosts 1
gcc -O1 -w "$here/table.c" -lfabric -o "$work/table" || cannot "table.c does not compile"
FI_PROVIDER_PATH=$build/lib/libfabric ORRERY_LISTEN=127.0.0.1 on 0 timeout 28 "$work/table" ${CONTROL:+control} > "$work/out"
grep -q "^send:" "$work/out" || cannot "the program did not finish"
grep -q "^peer 3 got it" "$work/out" || broken "the message for peer 3 went astray: $(xargs < "$work/out")"
held "peer 3 got its message"
