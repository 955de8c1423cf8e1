#!/usr/bin/env bash
# Bug: Twelve different ranks die once each, 0.4 s apart, with no checkpoint between. The team recovers from each death, but ends with `no_progress` after
#   the tenth, and its confirmed checkpoint is gone.
# Found by: the independent test of the fixes to teams, by a model.
# Kind: lost data
# Takes: several faults
# Promise: docs/recovery.md: "A team lets a job carry on when ranks, agents or machines are killed".
# Cause: src/team/protocol/planner.cpp had one count for all deaths, whatever their slot and their cause.
# Fix: Count for each slot, and tell kills from crashes.
# Seen: with the limit of ten deaths. With CONTROL=1 only the last four ranks die.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
for signal in KILL ABRT; do
  printf %s "${CONTROL:+xxxxxxxx}" > "$work/deaths"
  timeout 60 "$orrery" run --on-failure recover --machines 5 --spare-machines 1 --ranks-per-machine 3 \
    -- "$work/ranks" "$(kill -l $signal)" "$work/deaths" > "$work/job" 2>&1
  status=$?
  tail -n 4 "$work/job"
  deaths=$(wc -c < "$work/deaths")
  ((status == 0)) || broken "the job ended with $status after $deaths deaths by SIG$signal"
  ((deaths == 12)) || cannot "only $deaths ranks died"
done
held "the team finished after the kills, and after the crashes"
