#!/bin/bash
# Bug: After its join, a rank puts a seccomp filter on all its threads that kills for `prctl`. It dies at its next block.
# Found by: the developers, who had listed it as a limit.
# Promise: docs/data-path.md: "Nothing depends on a courier".
# Cause: A courier asked with that very call whether it had a filter. With CONTROL=1 there are no couriers.
. "$(dirname "$0")/../../lib.sh"
native ../filter-after-the-join-kills-a-rank-for-splice/case.cpp
[ -z "${CONTROL:-}" ] || export ORRERY_COURIERS=off
"$work/case" true || lacks "seccomp"
KILLS_FOR_PRCTL=1 timeout -k 5 30 "$orrery" run --machines 2 -- "$work/case" < /dev/null || broken "the job failed"
held "the blocks arrived"
