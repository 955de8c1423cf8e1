#!/bin/bash
# Bug: A peer reads a page of a rank that takes 10 s to come in. Meanwhile another peer dies. The rank's receive from that one, and a send
#   to it, fail only when the page has come.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds."
# Cause: While a copy of its memory is stuck, a rank gets no report, and no command is taken from it. In the control the page is quick.
# Fix: See journal/held-up-rank-gets-its-errors-late.md.
. "$(dirname "$0")/../lib.sh"
[ -e "$build/tests/sim/liborrery_sim.a" ] || cannot "the simulation is not built"
g++ -std=c++20 -DNDEBUG -DFMT_HEADER_ONLY=1 -I"$checkout"/{tests,src,include} "$here/case.cpp" "$build/tests/sim/liborrery_sim.a" \
  "$build"/src/{core/liborrery_core,wire/liborrery_wire,base/liborrery_base}.a $(pkg-config --libs absl_flat_hash_map libsodium) \
  -o "$work/case" || cannot "case.cpp does not compile"
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
