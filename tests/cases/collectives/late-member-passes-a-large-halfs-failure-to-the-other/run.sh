#!/bin/bash
# Bug: 260 ranks work in two disjoint halves, in the world's context, in which the world has no
#   collective. Rank 0 is killed while rank 2 has yet to make its half. The other half's barriers fail for good.
# Found by: the independent test of a fix, by a model.
# Promise: contract.md 4, "Peers that were not involved carry on throughout". (collectives.md's "a failure in one breaks them all" may excuse it.)
# Cause: next_to_hear takes the smallest large group here that has the witness for the failed one. At the late rank that is the world.
#   With CONTROL=1 nobody is late.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout 50 "$orrery" run --pmix off --on-failure continue --machines 10 --ranks-per-machine 26 -- "$work/case" "${CONTROL:-}" > "$work/log" 2>&1 < /dev/null
failed=$(grep -c '^other row' "$work/log")
((failed == 0)) || broken "$failed ranks of the other half failed: $(grep -m 1 '^other row' "$work/log")"
(($(grep -c '^ok' "$work/log") == 130)) || cannot "$(tail -n 1 "$work/log")"
held "the other half went on"
