#!/bin/bash
# Bug: A peer reads a page of a rank that takes 7 s to come in. Another peer dies meanwhile, and the rank's receive from it fails only with the page.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds."
# Cause: No report reaches a rank that is held up. With CONTROL=1 the page comes at once.
. "$(dirname "$0")/../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] && delay=0 || delay=7
output=$(timeout 25 "$orrery" run --machines 3 --on-failure continue -- "$work/case" $delay 2>&1 < /dev/null)
read -r _ _ late < <(grep '^error after' <<< "$output") || cannot "the job failed: $output"
[ "$late" -le 5000 ] || broken "the error came after $late ms"
held "the error came after $late ms"
