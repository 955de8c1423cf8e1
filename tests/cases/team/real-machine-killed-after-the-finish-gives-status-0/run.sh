#!/usr/bin/env bash
# Bug: Every rank has heard that the team has finished, and works on. Machine 0 of three real ones is then killed whole, and the hub with it. Its rank's
#   last work is never done, and the other launchers exit with 0.
# Found by: reading, by the model that fixed machine-killed-after-the-finish-gives-status-0.
# Kind: wrong answer (the exit status)
# Takes: one ordinary fault
# Promise: docs/recovery.md: "The job exits with 0 if the team has finished and no rank fails after hearing that."
# Cause: Machine::team_failure ignored every machine that was gone, whenever it had gone.
#   With CONTROL=1 nothing is killed, and the launchers must exit with 0.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 3
for m in 0 1 2; do
  on $m timeout 70 "$orrery" run --on-failure recover --machines 3 --machine-index $m --meet "$(address 0):7000" -- "$work/ranks" "$work/end" >> "$work/job" 2>&1 &
  launcher[m]=$!
done
all_heard() { [ "$(grep -cs '^the team has finished' "$work/job")" = 3 ]; }
for _ in {1..1000}; do all_heard && break; sleep 0.02; done
all_heard || cannot "the team did not finish"
sleep 2
wanted="0 0"
if [ -z "${CONTROL:-}" ]; then
  wanted="1 1"
  { processes_on 0 | xargs kill -STOP; processes_on 0 | xargs kill -KILL; wait "${launcher[0]}"; } 2> /dev/null
fi
touch "$work/end"
for m in 1 2; do wait "${launcher[m]}"; statuses+=($?); done
cat "$work/job"
[ "${statuses[*]}" = "$wanted" ] || broken "the other launchers exited with ${statuses[*]}"
held "the other launchers exited with $wanted"
