#!/bin/bash
# Bug: A rank reads a slow page of a rank on its own machine, which is stopped. The call that posts the read doesn't return until the page comes.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds. It never hangs".
# Cause: The reader made the copy itself, in the caller's thread. With CONTROL=1 it reads a page that is there.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
output=$(timeout 25 "$orrery" run --machines 1 --ranks-per-machine 2 --on-failure continue -- "$work/case" ${CONTROL:+control} 2>&1 < /dev/null)
read -r _ _ took < <(grep '^ended after' <<< "$output") || cannot "the job failed: $output"
[ "$took" -le 5000 ] || broken "the read ended $took ms after the stop"
held "the read failed $took ms after the stop"
