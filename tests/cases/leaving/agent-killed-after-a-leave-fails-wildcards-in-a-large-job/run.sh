#!/usr/bin/env bash
# Bug: In a job of 66 machines, endpoints leave with success, and then their agent is killed and replaced. Ranks on machines with no link to it have a wildcard
#   in a group of only themselves and the last leaver, and it fails with peer_died. It is a race, so 17 machines do this in turn. This held before cbfb39ec,
#   which has spread to all further endpoints what could already happen to a rank, or to one of the first eight slots.
# Found by: the independent test of the fixes, by a model.
# Kind: false loss
# Takes: over 64 machines, and an agent's death just after a leave
# Promise: docs/contract.md 1: "A sender that leaves cleanly has not died: [...] nobody's wildcard fails". orrery.hpp: a leave holds "whatever happens to this machine". (C6, A5)
# Cause: By reading: in a large job the news of a leave waits for its turn at each hop (`DepartureNews::pass_on_changes`). `Links::replace` clears
#   `machine.departures`, so a neighbour that meets the new agent first never passes the news on. The others then lose the leaver with the old agent.
# Fix: Pass on the waiting news before `Links::replace` clears it, and keep it for the looks that follow.
#   With CONTROL=1 each agent is killed 2.5 s after the last leave.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
delay=0
[ -z "${CONTROL:-}" ] || delay=2500
timeout 55 "$orrery" run --machines 66 --on-failure continue -- "$work/ranks" $delay > "$work/said" 2> "$work/errors" < /dev/null
(($(wc -l < "$work/said") == 17 + 49 * 17)) || cannot "not all ranks ended: $(tail -n 1 "$work/errors")"
failed=$(grep -c '^peer_died$' "$work/said")
((failed == 0)) || broken "$failed of 833 wildcards took a clean leaver for dead"
(($(grep -c '^waiting$' "$work/said") == 833)) || cannot "the host is too busy"
held "all 833 wildcards kept waiting"
