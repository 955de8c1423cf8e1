#!/bin/bash
# Bug: A team program that runs without a launcher (a job of one) has its agent killed. Before, it went back to its checkpoint at once and finished. Now it waits out its patience, and ends with "no quorum of the team's 1 members".
# Found by: the independent test of a fix, by a model.
# Promise: docs/recovery.md: "A team lets a job carry on when ranks, agents or machines are killed". (api.md's "An agent that the library has started has no successor" may excuse it.)
# Cause: Endpoint::open's place_endpoint started another agent, to which the job's endpoint then attached. Session::open_sibling only tries the dead agent's name. With CONTROL=1 nothing is killed.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout -k 3 40 "$work/case" > "$work/log" 2>&1 < /dev/null
said=$(grep -m1 '^end: ' "$work/log") || cannot "$(cat "$work/log")"
[ "$said" = "end: finished" ] || broken "$said"
held "the team finished"
