#!/bin/bash
# Bug: A machine sends three blocks and 16 pipelined messages of 64 KB. A pipelined message of 1 KB that comes the other way takes over 50 ms.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Its fetch waits in the control stream behind the answers to the others' fetches. The control leaves those messages out.
. "$(dirname "$0")/../../lib.sh"
[ -e "$build/tests/sim/liborrery_sim.a" ] || cannot "the simulation is not built"
g++ -std=c++20 -DNDEBUG -DFMT_HEADER_ONLY=1 -I"$checkout"/{tests,src,include} "$here/case.cpp" "$build/tests/sim/liborrery_sim.a" \
  "$build"/src/{core/liborrery_core,wire/liborrery_wire,base/liborrery_base}.a $(pkg-config --libs absl_flat_hash_map libsodium) \
  -o "$work/case" || cannot "case.cpp does not compile"
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
