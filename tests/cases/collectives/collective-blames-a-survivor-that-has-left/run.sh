#!/bin/bash
# Bug: One rank of twelve is killed amid broadcasts. Each survivor leaves once its collective has failed. Now and then another's error names such a survivor,
#   with "the peer left", and says nothing of the killed rank.
# Promise: README.md: an error for a crashed rank says whom it lost. docs/api.md, Collectives: `group_broken` "names that member". (D6, A23)
# Cause: Collective::fail_over believes `peer_left` if its own agent has yet to hear of the death, without waiting for the leaver's farewell, which names the culprit.
#   With CONTROL=1 the survivors stay for 0.5 s.
. "$(dirname "$0")/../../lib.sh"
native case.c
jobs=${JOBS:-200}
for ((job = 1; job <= jobs; ++job)); do
  victim=$((job % 12))
  timeout -k 2 60 "$orrery" run --machines 12 --on-failure continue -- "$work/case" $victim ${CONTROL:+control} > "$work/said" 2> "$work/job" < /dev/null
  [ "$(wc -l < "$work/said")" = 11 ] || cannot "not every survivor got an error: $(cat "$work/job")"
  grep -v "^$victim:" "$work/said" && broken "in job $job, rank $victim was killed and a survivor was named"
done
held "in $jobs jobs, every survivor named the killed rank"
