#!/bin/bash
# Bug: At 1 Gbit/s and a round trip of 10 ms, 64 machines each send 32 messages of 8 KB to the same machine. A halo that follows is late.
# Promise: docs/contract.md 5: "twice its wire time plus 50 ms", where each overlapping transfer counts with min(S_j, S).
# Cause: On a long link each stream's first window is up to 2 MB, whatever the job's size. The control has a round trip of 2 ms.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
