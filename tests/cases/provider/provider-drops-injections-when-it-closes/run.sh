#!/bin/bash
# Bug: A libfabric program injects atomics or writes, or sends with FI_INJECT under selective completion, and closes its endpoint.
#   Many of them never arrive. They have no completion that it could have waited for.
# Promise: docs/mpi.md, The provider: fi_close delivers what was injected.
# Cause: The leave flushes only buffer-only sends, and cancels every other request (src/provider/endpoint.cpp).
. "$(dirname "$0")/../../lib.sh"
hosts 1
gcc -O1 -w "$here/inject.c" -lfabric -o "$work/inject" || cannot "inject.c does not compile"
failed=
for kind in atomics writes sends flagged-sends mutual; do
  said=$(FI_PROVIDER_PATH=$build/lib/libfabric ORRERY_LISTEN=127.0.0.1 on 0 timeout 90 "$work/inject" $kind)
  status=$?
  echo "$kind: status $status, $said"
  ((status == 2)) && cannot "$said"
  ((status == 0)) || failed+=" $kind"
done
[ -z "$failed" ] || broken "fi_close dropped injections, or hung:$failed"
held "all injections arrived"
