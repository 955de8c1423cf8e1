#!/bin/bash
# Bug: After its join, a rank puts a seccomp filter on all its threads that kills for `splice` and `vmsplice`. It dies at its next block.
# Found by: the developers, who had listed it as a limit.
# Promise: docs/data-path.md: "Nothing depends on a courier".
# Cause: The library asked about filters only at the join. With CONTROL=1 there are no couriers.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -z "${CONTROL:-}" ] || export ORRERY_COURIERS=off
"$work/case" true || lacks "seccomp"
grep -q '^Seccomp:.0' /proc/self/status || lacks "a process without a seccomp filter"
timeout -k 5 30 "$orrery" run --machines 2 -- "$work/case" < /dev/null || broken "the job failed"
held "the blocks arrived"
