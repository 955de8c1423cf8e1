#!/bin/bash
# Bug: One member skips a short broadcast. The others drop the group, make it again and start an allreduce, which succeeds with the values of that member's first collective.
# Promise: docs/collectives.md: members that differ in the collective all fail, after a short broadcast in a later one.
# Cause: The receives that check a short broadcast were forgotten with the group's last handle. With CONTROL=1 the group is kept.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
output=$(timeout 100 "$orrery" run --ranks-per-machine 3 -- "$work/case" ${CONTROL:+control} 2>&1 < /dev/null)
read -r _ successes < <(grep '^successes' <<< "$output") || broken "the job failed: $output"
[ "$successes" -eq 0 ] || broken "an allreduce succeeded $successes times in 20 rounds"
held "no allreduce succeeded"
