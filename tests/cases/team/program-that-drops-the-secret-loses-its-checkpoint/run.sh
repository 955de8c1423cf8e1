#!/usr/bin/env bash
# Bug: After its team has begun, a program unsets ORRERY_SECRET, so that the tools that it runs don't inherit it. It works and confirms checkpoints as ever. At the
#   first loss, of one rank of four, no survivor can vote. The team ends with `no_quorum`, and its confirmed checkpoint is gone. After `clearenv()` each survivor
#   starts an agent of its own instead, and the team ends with "5 generations in a row have ended with no fault", which names no cause.
# Found by: the independent test of the operator's tools, by a model.
# Kind: lost data
# Takes: a program that tidies its environment after the join, and one fault
# Promise: docs/contract.md, Teams: "A confirmed checkpoint is never lost while at most `copies - 1` machines fail ... and a quorum remains". (T3) No page says that
#   the environment must be left alone after the join.
# Cause: JobHost::next_address opens an endpoint for each generation, and bootstrap::place_endpoint reads ORRERY_AGENT_NAME, ORRERY_SECRET and ORRERY_SLOT again
#   each time. Only placements without `orrery run` are remembered. Those calls of getenv are on the team's own thread, so they also race with any `setenv`.
#   With CONTROL=1 the program leaves the variable.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 50 "$orrery" run --on-failure recover --machines 4 --spare-machines 1 -- "$work/ranks" > "$work/log" 2>&1 < /dev/null
status=$?
cat "$work/log"
grep -q 'is confirmed' "$work/log" || cannot "no checkpoint was confirmed"
((status == 0)) || broken "one killed rank ended a team that had a spare and a confirmed checkpoint, with the status $status"
held "the team went on from its checkpoint"
