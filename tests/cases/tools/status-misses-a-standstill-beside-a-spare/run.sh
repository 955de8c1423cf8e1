#!/usr/bin/env bash
# Bug: All working ranks of a team are deadlocked in wildcard receives. `orrery status` reports a standstill only if the job has no spare.
# Found by: the independent test of the operator's tools, by a model.
# Kind: untrue report, minor
# Takes: plain use
# Promise: docs/inspecting.md: `standstill`: "Every rank waits and nothing moves, but wildcards hide who waits for whom". (I2)
# Cause: find_standstill in src/cli/status/diagnosis.cpp gives up at a live rank with no stuck operation. A spare in `next` has none, since extract_recoveries has
#   removed the team's standing receives.
#   With CONTROL=1 the fourth machine works too.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
spares=1; [ -z "${CONTROL:-}" ] || spares=0
: > "$work/log"
"$orrery" run --on-failure recover --machines 4 --spare-machines $spares -- "$work/ranks" "$work/compute" > "$work/log" 2>&1 < /dev/null &
launcher=$!
while (($(grep -c waiting "$work/log") < 4 - spares)); do ((SECONDS < 40)) || cannot "the team did not start"; sleep 0.1; done
sleep 2.5
"$orrery" status $launcher
"$orrery" status --json $launcher > "$work/status" || cannot "there is no status"
if ((spares)); then
  # The spare takes a slot and computes, so it rules a standstill out again.
  touch "$work/compute"
  kill -USR1 "$(sed -n 's/^waiting as 0 in process //p' "$work/log" | tail -n 1)"
  until grep -q computing "$work/log"; do ((SECONDS < 80)) || cannot "the spare got no slot"; sleep 0.1; done
  sleep 2.5
  "$orrery" status --json $launcher > "$work/later" || cannot "there is no later status"
fi
kill $launcher; wait $launcher
! grep -qs '"kind":"standstill"' "$work/later" || broken "a spare that has taken a slot and computes is part of a standstill"
grep -q '"kind":"standstill"' "$work/status" || broken "a deadlock of all working ranks gives no finding"
held "the standstill is reported"
