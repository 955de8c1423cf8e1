#!/bin/bash
# Bug: One rank of seven is gone before the job's first collective, and another's agent is paused for 1 s. Errors name a survivor that has left meanwhile.
# Promise: docs/api.md, Collectives: `group_broken` "names that member". (A23)
# Cause: A leave waits only 250 ms for the farewell that names the culprit, and cancels it if it still has no link. The news of the leave did not carry the blame. With CONTROL=1 nothing is paused, and the survivors stay.
. "$(dirname "$0")/../../lib.sh"
native ../first-collective-blames-a-survivor-that-has-left/case.cpp
for paused in 0 1 3 4 5 6 0 1 3 4 5 6; do
  arguments=(leave $paused)
  [ -n "${CONTROL:-}" ] && arguments=(stay)
  timeout -k 2 60 "$orrery" run --machines 7 --on-failure continue -- "$work/case" "${arguments[@]}" > "$work/said" 2> "$work/job" < /dev/null
  [ "$(grep -c '^[-0-9]*:' "$work/said")" = 6 ] || cannot "not every survivor got an error: $(cat "$work/job")"
  grep -v '^2:\|^slow' "$work/said" && broken "rank 2 had gone, the agent of rank $paused was paused, and a survivor was named"
done
held "in 12 jobs, every survivor named the rank that had gone"
