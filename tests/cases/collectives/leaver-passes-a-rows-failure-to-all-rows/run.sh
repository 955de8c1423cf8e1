#!/bin/bash
# Bug: Two disjoint rows work in the world's context. One fails, and its ranks return at once. The other row's barriers then fail for good.
# Found by: the author of a related fix, a model.
# Promise: contract.md 4, "Peers that were not involved carry on throughout". collectives.md does say that a failure in one group of a context "breaks them all".
# Cause: A world that has had a collective, and is dropped while its context is closed, bids farewell to its members unless a known loss has broken it.
#   With CONTROL=1 the failed row stays.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout 50 "$orrery" run --pmix off --machines 2 --ranks-per-machine 4 -- "$work/case" > "$work/log" 2>&1 < /dev/null
failed=$(grep -c '^other row' "$work/log")
((failed == 0)) || broken "$failed ranks of the other row failed: $(grep -m 1 '^other row' "$work/log")"
(($(grep -c '^ok' "$work/log") == 4)) || cannot "$(tail -n 1 "$work/log")"
held "the other row went on"
