#!/bin/bash
# Bug: A write is stuck in a slow page of its target, and fails because that rank is stopped. It lands afterwards, when the page comes.
# Found by: the simulation.
# Promise: Implied by docs/contract.md 3, by which a late write is never harmless. The contract's fence covers only the time after both sides
#   have resumed, and this case holds Orrery to one from the failure on.
# Cause: Nothing takes back a store that the kernel has begun, and the error is due in 5 s. There is no control.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout -k 2 60 "$orrery" run --machines 2 --on-failure continue -- "$work/case" > "$work/out" 2>&1 < /dev/null
grep -q '^the write has failed' "$work/out" && read -r _ word < <(grep '^word' "$work/out") || cannot "the job failed: $(cat "$work/out")"
((word == 0)) || broken "the write landed after it had failed"
held "the failed write never landed"
