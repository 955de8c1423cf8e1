#!/bin/bash
# Bug: Two members of a group of addresses run a barrier, and then `add` a third, which has made the same group with all three addresses.
#   The newcomer broadcasts 1 and then 2. At the others the first broadcast succeeds with 2, a wrong answer. After that all three wait for
#   ever, with no fault and no error. A barrier as the first call hangs too.
# Promise: docs/api.md, a group of addresses is "A table over any addresses, which can grow". No document says that it must have had no
#   collectives, and the library plans them anew for a group that has grown (src/rank/collective/group_state.hpp:59).
# Cause: A collective's tags hold the number of collectives that this member has run on the group (src/rank/collective/collective.cpp:26). The old
#   members are at 1 and the new one at 0, so each call matches the wrong one, or none.
# Fix: Start the count again when the size changes. That was tried, and the case then passes. Better put the size into the tag too. The
#   control has no first barrier. The case passes if all three get the right values.
. "$(dirname "$0")/../../lib.sh"
native grow.cpp
job() { timeout 25 "$orrery" run --machines 3 --ranks-per-machine 1 --on-failure continue -- "$work/grow" "$1" 2>&1; }
job control | tee "$work/out"
[ "$(grep -c ': met' "$work/out")" = 3 ] || cannot "the control did not meet"
job grown | tee "$work/out"
wrong=$(grep -c WRONG "$work/out")
hung=$(grep -c SIGALRM "$work/out")
[ $((wrong + hung)) = 0 ] || broken "$wrong broadcasts succeeded with the wrong value, and $hung members hung for 8 s"
met=$(grep -c ': met' "$work/out")
((met == 3)) || broken "only $met of 3 members got through their collectives"
held "all 3 members got the right values"
