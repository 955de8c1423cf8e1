#!/bin/bash
# Bug: A peer reads or writes a page of a rank that takes 7 s to come in, or its message is for that page. Another peer dies meanwhile. The
#   rank's receive from that one, the event, and a send to it that is posted afterwards, end only with the page.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds."
# Cause: No report reached a rank that was held up, and no command was taken from it. With CONTROL=1 the page comes at once.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] && delay=0 || delay=7
kinds="read write message"
for stuck in $kinds; do
  timeout 40 "$orrery" run --machines 3 --on-failure continue -- "$work/case" $stuck $delay > "$work/$stuck" 2>&1 < /dev/null &
done
wait
figures=
for stuck in $kinds; do
  wrong=$(grep '^wrong: ' "$work/$stuck") && broken "behind a $stuck, ${wrong#wrong: }"
  read -r _ _ late < <(grep '^error after' "$work/$stuck") || cannot "the job failed: $(cat "$work/$stuck")"
  [ "$late" -le 5000 ] || broken "behind a $stuck, the errors came after $late ms"
  figures+=" $late"
done

simulation simulated.cpp
verdict=$(timeout 90 "$work/simulated" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "the errors came after$figures ms, and in the simulation ${verdict#*: }"
