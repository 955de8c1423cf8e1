#!/bin/bash
# Bug: Under FI_CONTEXT and FI_SELECTIVE_COMPLETION, a receive without FI_COMPLETION has 8 bytes overwritten at whatever its context points to.
# Promise: P7. fi_getinfo(3) on FI_CONTEXT: for such an operation "the context parameter is ignored by the fabric provider".
# Cause: Endpoint::track in src/provider/completions.cpp writes its note into the context of every receive.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 -w "$here/context.c" -lfabric -o "$work/context" || cannot "context.c does not compile"
export FI_PROVIDER_PATH=$build/lib/libfabric ORRERY_LISTEN=127.0.0.1 ORRERY_SECRET=$(head -c 16 /dev/urandom | base64)
[ "$("$work/context" "tcp;ofi_rxm")" = 42 ] || cannot "the control over tcp failed"
said=$("$work/context" orrery)
[[ $said =~ ^[0-9]+$ ]] || cannot "$said"
[ "$said" = 42 ] && held "the context was left alone"
broken "the program's 42 became $said"
