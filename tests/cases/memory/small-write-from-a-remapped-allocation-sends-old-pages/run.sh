#!/bin/bash
# Bug: A program maps other pages over an Allocation before any call, and writes or sends 4 KB from there. The call is not refused, both ends
#   succeed, and the target holds the old pages' bytes.
# Promise: docs/api.md: pages that are mapped over an `Allocation` are used like ordinary memory. docs/contract.md 1 (B9).
# Cause: check_data (src/rank/api/operations.cpp) leaves out hides_arena up to 8 KB, as if the library copied all such data. But a write has no
#   inline payload, and the agent reads a send's buffer again if it has to wait. With CONTROL=1 the pages lie elsewhere.
. "$(dirname "$0")/../../lib.sh"
native remap.cpp
for machines in 1 2; do
  timeout -k 5 12 "$orrery" run --machines $machines --ranks-per-machine $((2 / machines)) -- "$work/remap" ${CONTROL:+control} < /dev/null 2>&1 |
    sed "s/^/$machines machine(s): /" | tee -a "$work/out"
done
[ "$(grep -c burst "$work/out")" = 2 ] || cannot "the jobs did not finish"
wrong=$(grep -c WRONG "$work/out")
((wrong == 0)) || broken "$wrong of 12 ways succeeded with bytes that were not in the sender's buffer"
held "no way gave the old pages"
