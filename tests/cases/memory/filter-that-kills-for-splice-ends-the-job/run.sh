#!/bin/bash
# Bug: Under a seccomp filter that kills for `splice` and `vmsplice`, the agent dies as the first rank joins. If only the ranks have that
#   filter, a rank dies at its first block.
# Found by: the developers, who had listed it as a limit.
# Kind: crash
# Takes: an unusual setting
# Promise: docs/data-path.md: "Nothing depends on a courier".
# Cause: The agent tried those calls itself, and the rank not at all. With CONTROL=1 there are no couriers.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -z "${CONTROL:-}" ] || export ORRERY_COURIERS=off
"$work/case" true || lacks "seccomp"
job=(timeout -k 5 30 "$orrery" run --machines 2 --)
failed=
"$work/case" "${job[@]}" "$work/case" < /dev/null || failed+=" the whole job;"
"${job[@]}" "$work/case" "$work/case" < /dev/null || failed+=" the ranks;"
[ -z "$failed" ] || broken "the job failed with a filter on:$failed"
held "the blocks arrived"
