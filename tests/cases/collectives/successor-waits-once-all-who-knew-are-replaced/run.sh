#!/bin/bash
# Bug: A barrier fails at rank 0 for rank 1's death, and rank 0 is restarted too. A successor's barrier in that context then waits with no error.
# Promise: docs/collectives.md, After a loss: "A member that comes to the context later fails too, however late it has returned or started."
# Cause: Only members remembered that a context was broken, and each that knew had been replaced. In the control, rank 0 lives on.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
for latecomer in 0 1; do
  mkdir "$work/$latecomer"
  timeout 60 "$orrery" run --machines 2 --on-failure restart -- "$work/ranks" "$work/$latecomer" $latecomer ${CONTROL:+control} \
    < /dev/null > "$work/said$latecomer" 2>&1 &
done
wait
verdicts=$(grep -h '^barrier' "$work"/said? | paste -sd,)
[[ $verdicts == barrier*,barrier* ]] || cannot "a job gave no verdict: $(cat "$work"/said?)"
[ "$verdicts" = "barrier group_broken,barrier group_broken" ] || broken "$verdicts"
held "the barrier has failed at either rank's successor"
