#!/bin/bash
# Bug: A machine is started twice, the second time through one whose clock had stood still. A machine that has met the first start is never told of the second.
# Promise: docs/contract.md 4: "When a cut heals or a rank restarts, the application gets an event".
# Cause: The later start has the lower seat, and each machine stays with the start that it met first. In the control the clock runs.
. "$(dirname "$0")/../../lib.sh"
[ -e "$build/tests/sim/liborrery_sim.a" ] || cannot "the simulation is not built"
g++ -std=c++20 -DNDEBUG -DFMT_HEADER_ONLY=1 -I"$checkout"/{tests,src,include} "$here/case.cpp" "$build/tests/sim/liborrery_sim.a" \
  "$build"/src/{core/liborrery_core,wire/liborrery_wire,base/liborrery_base}.a $(pkg-config --libs absl_flat_hash_map libsodium) \
  -o "$work/case" || cannot "case.cpp does not compile"
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
