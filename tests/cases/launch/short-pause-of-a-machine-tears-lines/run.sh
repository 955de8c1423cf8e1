#!/bin/bash
# Bug: Four simulated machines print into a pipe with a slow reader. One orrery-machine at a time is stopped for 0.2 s, far too briefly for a loss. The
#   job ends with 0, but lines are torn and run into each other.
# Found by: the independent test of the fixes to MPI's waits and collectives, by a model.
# Promise: docs/running.md: "Their output arrives in whole lines".
# Cause: `has_lost_turn` in src/launch/process_lock.cpp takes the turn from a holder at the first look that finds it stopped. Once continued, that one
#   writes the rest of its text without the turn, amid the others' lines.
#   With CONTROL=1 nothing is stopped.
. "$(dirname "$0")/../../lib.sh"
pauses=16
[ -z "${CONTROL:-}" ] || pauses=0
read -r status torn < <(timeout -k 2 60 python3 "$here/case.py" "$orrery" $pauses 0.2)
[ "$status" = 0 ] || broken "the job gave the status '$status'"
[ "$torn" = 0 ] || broken "$torn lines were not whole"
held "all lines were whole"
