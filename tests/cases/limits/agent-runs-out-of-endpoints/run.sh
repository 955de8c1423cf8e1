#!/bin/bash
# Bug: A long-lived program opens and closes further endpoints, one at a time. After 65,535 on a machine, less its ranks, every `Endpoint::open` there
#   fails for good with "the agent has too many endpoints", though none is open. Ranks still restart, and nothing else fails.
# Promise: docs/api.md gives `Endpoint::open()` no limit, and docs/limits.md, which lists "the limits that a user is likely to meet", has none.
# Cause: Tenancy::seat (src/core/endpoint/rank_lifecycle.cpp:52-58) adds a seat for each, and never uses one again.
# Fix: Use the seat of an endpoint that has left again, with its next generation, in such a way that holders of the old address don't take
#   the new one for a successor. Not tried. With CONTROL=1 there are 5,000, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native opens.cpp
# The program ends itself if one open or close hangs. How long all of them take depends on the host.
"$orrery" run --ranks-per-machine 2 --on-failure restart -- "$work/opens" $([ -n "${CONTROL:-}" ] && echo 5000 || echo 66000) > "$work/log" 2>&1 < /dev/null
cat "$work/log"
grep -q SIGALRM "$work/log" && broken "an open or a close took over 10 s"
verdict=$(sed -n 's/^verdict: //p' "$work/log")
[ -n "$verdict" ] || cannot "the program gave no verdict"
[[ $verdict == *fails* ]] && broken "$verdict"
grep -q "rank is heard" "$work/log" || broken "a rank could not restart"
held "$verdict"
