#!/bin/bash
# Bug: A rank attaches between two pauses that stop its machine's clock, and is then stopped for 0.6 s. It is declared stopped.
# Promise: docs/contract.md 4: "A pause or cut of up to 2 s, or a connection reset between live peers, causes no error".
# Cause: The agent learns only afterwards how long its clock stood still, and not whether that was before the rank attached. In the control the clock runs.
. "$(dirname "$0")/../../lib.sh"
[ -e "$build/tests/sim/liborrery_sim.a" ] || cannot "the simulation is not built"
g++ -std=c++20 -DNDEBUG -DFMT_HEADER_ONLY=1 -I"$checkout"/{tests,src,include} "$here/case.cpp" "$build/tests/sim/liborrery_sim.a" \
  "$build"/src/{core/liborrery_core,wire/liborrery_wire,base/liborrery_base}.a $(pkg-config --libs absl_flat_hash_map libsodium) \
  -o "$work/case" || cannot "case.cpp does not compile"
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
