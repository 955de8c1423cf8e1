#!/usr/bin/env bash
# Bug: In a job of 66 machines, one rank opens 36 endpoints, and every second one leaves with success. Then its agent freezes. Most other ranks have a wildcard
#   in a group of only themselves and the last leaver, and it fails as if that had died. This held before cbfb39ec.
# Found by: the independent test of the fixes, by a model.
# Kind: false loss
# Takes: over 64 machines, leavers in more runs than 16 and one for each rank, and a fault just after the leave that makes them too many
# Promise: docs/contract.md 1: "A sender that leaves cleanly has not died: [...] nobody's wildcard fails". orrery.hpp: a leave holds "whatever happens to this machine". (C6, A5)
# Cause: `notices_of` in src/core/membership/departure_news.cpp tells only of the first 17 runs. `Detector::announce_departure` then asks all machines for a link,
#   but the leave waits only for those that have one already. Before cbfb39ec, a wildcard over such a slot opened its link at once.
# Fix: Tell the latest runs rather than the lowest, or ask for links well before the notices are full, or have that leave wait for the links.
#   With CONTROL=1 there are 10 runs instead of 18.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
runs=18
[ -z "${CONTROL:-}" ] || runs=10
timeout 55 "$orrery" run --machines 66 --on-failure continue -- "$work/ranks" $runs > "$work/said" 2> "$work/errors" < /dev/null
grep -q '^left$' "$work/said" && (($(wc -l < "$work/said") == 66)) || cannot "not all ranks ended: $(tail -n 1 "$work/errors")"
failed=$(grep -vc '^left$\|^timed_out$' "$work/said")
((failed == 0)) || broken "$failed of 65 wildcards failed for a clean leaver, with $(grep -v '^left$\|^timed_out$' "$work/said" | sort -u | paste -sd' ')"
held "all 65 wildcards kept waiting"
