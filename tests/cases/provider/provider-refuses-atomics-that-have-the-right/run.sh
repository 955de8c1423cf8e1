#!/bin/bash
# Bug: fi_atomic (sum, write) on memory registered with FI_REMOTE_WRITE, and FI_ATOMIC_READ on memory registered with FI_REMOTE_READ, fail
#   with FI_EACCES. Those are the rights that libfabric asks for, and with PROVIDER='tcp;ofi_rxm' all three succeed.
# Promise: docs/mpi.md, The provider: it has "sum, write, read and compare-and-swap" (P7), and a correct program doesn't fail.
# Cause: src/provider/domain.cpp:45 maps the rights one to one, and every native atomic needs Access::read_write. FI_ATOMIC_READ is a
#   fetch_add of 0 (src/provider/one_sided.cpp).
# Fix: Give the agent an atomic load that needs only the right to read, and updates that return nothing and need only the right to write.
. "$(dirname "$0")/../../lib.sh"
hosts 1
gcc -O1 -w "$here/rights.c" -lfabric -o "$work/rights" || cannot "rights.c does not compile"
FI_PROVIDER_PATH=$build/lib/libfabric ORRERY_LISTEN=127.0.0.1 on 0 timeout 28 "$work/rights" ${CONTROL:+control} | tee "$work/out"
grep -q "^read:" "$work/out" || cannot "the program did not finish"
failed=$(grep -vc Success "$work/out")
((failed == 0)) || broken "$failed of 3 atomics were refused"
held "all 3 atomics succeeded"
