#!/bin/bash
# Bug: 132 ranks work in disjoint rows, in the world's context, in which the world has no collective. One rank is killed, and another of
#   its row has yet to make the row. The barriers of all ten other rows fail for good. With 120 ranks they go on.
# Found by: the independent test of a fix, by a model.
# Promise: contract.md 4, "Peers that were not involved carry on throughout". (collectives.md does say that a failure in one group of a context "breaks them all",
#   so it may be excused; but the job survived before, and still does unless it has over 128 ranks and a late member.)
# Cause: next_to_hear takes the smallest group here that has the witness for the failed one. At the late rank that is the world, so it tells the whole job.
#   With CONTROL=1 the job has 120 ranks.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
machines=11
[ -z "${CONTROL:-}" ] || machines=10
timeout 50 "$orrery" run --pmix off --on-failure continue --machines $machines --ranks-per-machine 12 -- "$work/case" > "$work/log" 2>&1 < /dev/null
failed=$(grep -c '^other row' "$work/log")
((failed == 0)) || broken "$failed ranks of other rows failed: $(grep -m 1 '^other row' "$work/log")"
(($(grep -c '^ok' "$work/log") == 12 * (machines - 1))) || cannot "$(tail -n 1 "$work/log")"
held "the other rows went on"
