#!/bin/bash
# Bug: One rank of seven is gone, and another's agent is paused for 1 s. Each survivor breaks 256 further groups before it leaves, and errors name a survivor.
# Found by: a model that staged a documented limit.
# Promise: docs/collectives.md, "After a loss": `group_broken` "names that member". (A23)
# Cause: A leaver has last words only for the latest 256 contexts in which it has bidden farewell. With CONTROL=1 it breaks 200 further groups.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
further=256
[ -z "${CONTROL:-}" ] || further=200
for paused in $(printf '0 1 3 4 5 6 %.0s' {1..10}); do
  timeout -k 2 60 "$orrery" run --machines 7 --on-failure continue -- "$work/case" $paused $further > "$work/said" 2> "$work/job" < /dev/null
  [ "$(grep -c '^[-0-9]*:' "$work/said")" = 6 ] || cannot "not every survivor got an error: $(cat "$work/job")"
  grep -v '^2:' "$work/said" && broken "rank 2 had gone, the agent of rank $paused was paused, and a survivor was named"
done
held "in 60 jobs, every survivor named the rank that had gone"
