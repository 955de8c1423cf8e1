#!/bin/bash
# Bug: In the simulation, at a round trip of 100 ms, a message that is posted 2.05 s after two harmless cuts takes about a second.
# Promise: docs/contract.md 5, which sets apart only the 2 s after a cut.
# Cause: An acknowledgement that nobody waits for is still in TCP's back-off. The control has no second cut.
. "$(dirname "$0")/../../lib.sh"
[ -e "$build/tests/sim/liborrery_sim.a" ] || cannot "the simulation is not built"
g++ -std=c++20 -DNDEBUG -DFMT_HEADER_ONLY=1 -I"$checkout"/{tests,src,include} "$here/case.cpp" "$build/tests/sim/liborrery_sim.a" \
  "$build"/src/{core/liborrery_core,wire/liborrery_wire,base/liborrery_base}.a $(pkg-config --libs absl_flat_hash_map libsodium) \
  -o "$work/case" || cannot "case.cpp does not compile"
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
