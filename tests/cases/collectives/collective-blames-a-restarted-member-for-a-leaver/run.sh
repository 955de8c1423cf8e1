#!/bin/bash
# Bug: Rank 1 was restarted earlier, which all have acknowledged, and a new group works. Rank 0 then begins to leave. The barrier of rank 1 fails and
#   names rank 0, but that of rank 2 names rank 1, which is healthy. Survivors that leave the named member out make different groups.
# Promise: docs/api.md: `group_broken` names the member that was lost. (A23, A38)
# Cause: Rank 1 passes on a culprit and a witness. Rank 2 prefers the witness, because it once lost that rank and the leaver still answers.
#   With CONTROL=1 rank 1 is never restarted.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
cd "$work" || cannot "no folder"
timeout -k 2 60 "$orrery" run --pmix off --machines 2 --ranks-per-machine 2 --on-failure restart -- "$work/case" > log 2>&1 < /dev/null
cat log
wrong=$(grep -m1 '^wrong: ' log) && broken "${wrong#*: }"
[ "$(grep -c '^right: ' log)" = 2 ] || cannot "the job did not run to its end"
held "both survivors named the leaver"
