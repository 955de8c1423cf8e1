#!/usr/bin/env bash
# Bug: Under `recover`, each rank's script runs two programs with teams, one after the other. The first finishes, and ends by `exit`. The second joins, never
#   gets a generation, and gives up. Every rank exits with 1 and the second phase is never done, but the job exits with 0.
# Found by: the independent test of the launcher, by a model.
# Kind: wrong answer
# Takes: plain use
# Promise: docs/running.md: the status 0 means "Every rank's last run ended with 0". docs/recovery.md: 0 only if "no rank fails after hearing" that the team
#   has finished. (R5, T31)
# Cause: src/launch/machine_team.cpp: the note `gave_up` overwrites `finished` in `team_ending`, which makes the rank expendable again, while
#   `team_has_finished_` stays. The second team has no quorum because all its processes count as restarted.
# Fix: Never take back a rank's `finished`.
# Seen: 5 of 5 runs, and the control in 0 of 5.
#   With CONTROL=1 the programs return from main. The second then fails at its join, and the job exits with 1.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
timeout 60 "$orrery" run --on-failure recover --machines 3 -- sh -c '"$0" first && "$0" second' "$work/ranks" > "$work/log" 2>&1
status=$?
cat "$work/log"
grep -q 'first phase has finished' "$work/log" || cannot "the first team did not finish"
grep -q 'second phase has finished' "$work/log" || ((status != 0)) || broken "the second phase failed at all 3 ranks, and the job exited with 0"
held "the job exited with $status"
