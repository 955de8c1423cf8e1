#!/usr/bin/env bash
# Bug: One member has other floating-point modes than the rest, as when it alone has loaded a library that flushes denormals to zero. A short allreduce then
#   succeeds with different bits at different members, so they can take different branches on a residual. A long one gives all the same bits.
# Found by: the independent check of the core's promises, by a model.
# Kind: wrong answer
# Takes: plain use, with members whose floating-point modes differ
# Promise: docs/collectives.md, Operators: "An allreduce gives every member the same bits", and orrery.hpp says the same. Neither asks for equal modes. (A21)
# Cause: src/core/collective/plan.cpp: in `allreduce_short` and `allreduce_in_segment`, several members each work out the same sum. `Collective::take_steps`
#   (src/rank/collective/collective.cpp) has each use its own starter's modes, and `signature_of` (src/core/collective/signature.cpp) leaves those out.
#   No mode changes during a call here, so a fix for `allreduce-rounds-by-a-later-mode` does not mend it.
# Fix: Put the rounding and flushing modes into the signature of a floating-point reduction, so that such members disagree. Or use one member's modes everywhere.
#   At the least, let the documents ask for equal modes.
# Seen: 10 of 10 runs, and the control in 0 of 5.
# With CONTROL=1 all members flush to zero.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
output=$(timeout -k 3 60 "$orrery" run --ranks-per-machine 4 -- "$work/ranks" $((1 - ${CONTROL:-0})) 2>&1 < /dev/null)
case $output in
  "verdict: 0 "*) held "$output" ;;
  "verdict: "*) broken "$output" ;;
esac
cannot "$output"
