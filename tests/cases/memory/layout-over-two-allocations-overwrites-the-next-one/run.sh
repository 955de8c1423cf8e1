#!/usr/bin/env bash
# Bug: A request whose layout has blocks in several Allocations, as for particles with one array for each field, keeps only the lowest from being handed out
#   again. Any other that is freed while the request is unfinished goes to the next `Allocation::create`. A receive then overwrites the new owner's data,
#   and succeeds.
# Found by: the independent check of the core's promises, by a model.
# Kind: wrong answer
# Takes: plain use
# Promise: docs/api.md, Memory: "Memory that is freed while a request or a region still uses it is not handed out again until they have ended", and "Handles may
#   be destroyed in any order". docs/strided.md lets a listed layout pick "any blocks", and the pages between them "need not be mapped". (A58, A2, L3)
# Cause: src/rank/session/session_commands.cpp: `Session::hold_packed` passes the layout's hull to `AllocationHolds::begin`
#   (src/rank/memory/allocation_holds.hpp). That looks up the first address alone, and has room for one entry a request. By the code, a layout whose lowest
#   block is in ordinary memory holds nothing. This is a single request, so a fix for `list-of-accesses-overwrites-the-next-allocation` need not mend it.
# Fix: Hold every Allocation that the hull meets.
# Seen: 10 of 10 runs, and the control in 0 of 5.
# With CONTROL=1 the lower Allocation is the one that is freed.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
output=$(timeout -k 3 30 "$orrery" run --machines 2 -- "$work/ranks" $((1 - ${CONTROL:-0})) 2>&1 < /dev/null)
case $output in
  "verdict: 0 "*) held "$output" ;;
  "verdict: "*) broken "$output" ;;
esac
cannot "$output"
