#!/bin/bash
# Bug: Rows and columns of a grid share a context. A rank dies, and its row's barrier fails. The columns' barriers then fail too, as documented,
#   but their error names the dead rank's number in the ROW: here member 2 of a group of two. In a larger grid that is a live member.
# Promise: orrery.hpp: an Error's `peer` is "For ... a collective: the member that was lost". docs/api.md: `group_broken` "names that member".
# Cause: A closed context keeps the culprit as a rank of whichever group failed (close_collectives and bid_farewell in src/rank/collective/collective.cpp),
#   and GroupState::look_for_losses and culprit_of read it as one of their own. With CONTROL=1 the columns have a context of their own.
. "$(dirname "$0")/../../lib.sh"
native grid.cpp
timeout 20 "$orrery" run --machines 3 --ranks-per-machine 2 --on-failure continue -- "$work/grid" > "$work/log" 2>&1 < /dev/null
cat "$work/log"
[ "$(grep -c ^done "$work/log")" = 5 ] || cannot "the ranks did not finish"
wrong=$(grep -c WRONG "$work/log")
((wrong == 0)) || broken "$wrong errors named a live member, or one that their group does not have"
held "no error named the wrong member"
