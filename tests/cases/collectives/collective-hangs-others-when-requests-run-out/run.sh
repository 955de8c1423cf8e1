#!/bin/bash
# Bug: A rank that holds as many requests as it may enters an allreduce, which fails with `try_again`. It frees the requests, and its next
#   collective says `group_broken`. The other member is never told, and stays in its allreduce for as long as that rank lives.
# Promise: docs/api.md, "Once a member has been lost, or a collective has failed at any member, the group's collectives fail for good with
#   `group_broken`". types.hpp says of `try_again` that "Nothing was posted".
# Cause: The farewell is posted as ordinary requests (src/rank/api/operations.cpp:117-122), which the full table refuses too
#   (src/rank/session/session_commands.cpp:50-53). Nobody looks at that, and `bade_farewell` stops a second attempt (src/rank/collective/collective.cpp:124).
# Fix: Give farewells the request numbers that are kept for withdrawals, and repeat one that was refused. The first half was tried,
#   and the case then passes. In the control the allreduce fails for a wrong length, and the other member returns at once.
. "$(dirname "$0")/../../lib.sh"
native full.cpp
job() { timeout 50 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/full" "$1" 2>&1; }
job control | tee "$work/out"
grep -q "rank 1 returned" "$work/out" && ! grep -q "still waiting" "$work/out" || cannot "the control did not end"
job full | tee "$work/out"
grep -q "still waiting" "$work/out" && broken "a member was still in the collective 8 s after it had failed at the other"
grep -q "rank 1 returned" "$work/out" || cannot "the job did not get that far"
held "the other member returned"
