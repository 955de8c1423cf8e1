#!/bin/bash
# Bug: A rank stops, its machine is paused with its clock, and soon after waking it is cut off from a peer. That peer hears of the stop after more than 5 s.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context".
# Cause: The machine answers a ping before it knows of its pause, so its echo understates the rank's silence and renews a whole lease. In the control the clock runs.
. "$(dirname "$0")/../../lib.sh"
[ -e "$build/tests/sim/liborrery_sim.a" ] || cannot "the simulation is not built"
g++ -std=c++20 -DNDEBUG -DFMT_HEADER_ONLY=1 -I"$checkout"/{tests,src,include} "$here/case.cpp" "$build/tests/sim/liborrery_sim.a" \
  "$build"/src/{core/liborrery_core,wire/liborrery_wire,base/liborrery_base}.a $(pkg-config --libs absl_flat_hash_map libsodium) \
  -o "$work/case" || cannot "case.cpp does not compile"
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
