#!/bin/bash
# Bug: While the operator of a reduction that is left alone runs, the rank waits for an allreduce of another group, with a quick operator of its own.
#   That ends only when the first operator returns: its success comes seconds late, and so does its error for a killed member, after over 7 s.
# Found by: the independent test of recent fixes, by a model.
# Takes: plain use, or one fault for the late error
# Promise: contract.md 4: an error within 5 s, "Collectives fail the same way". collectives.md: "use a duplicate of the group for a short one that must not wait for a long one". (B12, C29)
# Cause: Since the fix of slow-operator-delays-its-ranks-messages, the progress thread hands every due task that `may_take_long` to the one StepThread, even if that is busy and a thread waits for the task.
#   A tick is enough to make it due. In `handed_over_` it counts as running, so the waiting thread can't take it, as it did before.
# Control: With CONTROL=1 the first operator is quick too.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
figures=
for mode in late kill; do
  timeout 25 "$orrery" run --machines 1 --ranks-per-machine 3 --on-failure continue -- "$work/ranks" $mode "${CONTROL:-}" > "$work/log" 2>&1 < /dev/null
  cat "$work/log"
  read -r _ "${mode?}" outcome < <(grep '^result ' "$work/log") || cannot "the job gave no result"
  figures+="$outcome after ${!mode} ms; "
done
((late < 1500 && kill < 5000)) || broken "beside another group's operator, an allreduce gave ${figures%; }"
held "an allreduce gave ${figures%; }"
