#!/usr/bin/env bash
# Bug: Under `recover`, one rank reads its input for 3.5 s before it joins, and then fails, as on a damaged file. The other ranks give the team up after
#   their patience, and exit. The job never ends: the launcher starts that rank again for ever, though no team is left for it to join.
# Found by: the independent test of the operator's tools, by a model.
# Promise: docs/recovery.md: "a rank that fails before its team has ended is started again". docs/contract.md: "the team stops, with an error that says
#   why". A job under `recover` ends, with a status other than 0 if its team has not finished.
# Cause: src/launch/machine_team.cpp: `replaces_for_team` restarts while `team_.fate < failed`, and `too_few_members`, `no_quorum` and `checkpoint_lost`
#   give only `given_up`. A run of over 3 s never uses up the 20 restarts a minute, and a process that has not joined never gives up itself.
#   With CONTROL=1 the rank fails after 0.1 s.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
milliseconds=3500
[ -z "${CONTROL:-}" ] || milliseconds=100
timeout 40 "$orrery" run --on-failure recover --machines 3 -- "$work/ranks" $milliseconds > "$work/log" 2>&1
status=$?
uniq -c "$work/log"
[ "$(grep -c 'gives up' "$work/log")" = 2 ] || cannot "the sound ranks did not give up"
((status != 124)) || broken "the team gave up after 5 s, and after 40 s the job still ran, with $(grep -c restarting "$work/log") restarts"
held "the job ended with $status"
