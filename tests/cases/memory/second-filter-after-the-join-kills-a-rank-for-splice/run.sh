#!/bin/bash
# Bug: A job runs under a seccomp filter, as in a container. After its join, a rank puts a second one on all its threads, which kills for `vmsplice`. It dies at its next block.
# Found by: the developer, while fixing filter-after-the-join-kills-a-rank-for-splice.
# Promise: docs/data-path.md: "Nothing depends on a courier".
# Cause: A courier notices only a first filter. With CONTROL=1 there are no couriers.
. "$(dirname "$0")/../../lib.sh"
native ../filter-after-the-join-kills-a-rank-for-splice/case.cpp
[ -z "${CONTROL:-}" ] || export ORRERY_COURIERS=off
"$work/case" true || lacks "seccomp"
"$work/case" timeout -k 5 30 "$orrery" run --machines 2 -- "$work/case" < /dev/null || broken "the job failed"
held "the blocks arrived"
