#!/bin/bash
# Bug: One rank of seven is gone before the job's first collective. Each survivor leaves once that has failed. In half of the jobs, errors name such a survivor.
# Promise: docs/api.md, Collectives: `group_broken` "names that member". (A23)
# Cause: The farewell that names the culprit waits for a link, and the leave cancels it. With CONTROL=1 the survivors stay for 1.5 s.
#   A leaver that has waited its 250 ms in vain, as on a slow machine, is the matter of collective-blames-a-leaver-whose-farewell-is-slow.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
manner=leave jobs=40
[ -n "${CONTROL:-}" ] && manner=stay jobs=8
for ((job = 1; job <= jobs; ++job)); do
  timeout -k 2 60 "$orrery" run --machines 7 --on-failure continue -- "$work/case" $manner > "$work/said" 2> "$work/job" < /dev/null
  [ "$(grep -c '^[-0-9]*:' "$work/said")" = 6 ] || cannot "not every survivor got an error: $(cat "$work/job")"
  for named in $(grep -o '^[-0-9]*:' "$work/said" | tr -d :); do
    [ "$named" = 2 ] || grep -qx "slow $named" "$work/said" || broken "in job $job, rank 2 had gone and rank $named was named"
  done
done
held "in $jobs jobs, no survivor that left promptly was named"
