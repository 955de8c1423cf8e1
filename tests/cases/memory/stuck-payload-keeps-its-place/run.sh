#!/usr/bin/env bash
# Bug: None was released. This guards the order of reports while the progress thread waits for a page in which it places a payload.
# Promise: 1: no message is delivered after its sender's loss has been told. 3: nothing writes a buffer after its completion. 4: errors come within 5 s.
# Cause: That thread copies without the session's lock, so other threads take later reports meanwhile.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
native block.cpp
timeout 60 "$orrery" run --machines 2 -- "$work/block" < /dev/null > "$work/passing" 2>&1 &
for victim in sender bystander agent nobody; do
  timeout 60 "$orrery" run --machines 3 --on-failure continue -- "$work/ranks" $victim < /dev/null > "$work/$victim" 2>&1 &
done
wait
for victim in sender bystander agent nobody; do
  grep -q '^wrong' "$work/$victim" && broken "when the $victim died, $(sed -n 's/^wrong: //p' "$work/$victim" | head -1)"
  grep -q '^unexpected: no userfaultfd' "$work/$victim" && lacks "userfaultfd"
  grep -q '^finished' "$work/$victim" || broken "when the $victim died, rank 0 did not finish: $(tail -1 "$work/$victim")"
done
grep -q '^passed' "$work/passing" || broken "a block did not pass a stuck payload: $(tail -1 "$work/passing")"
held "only the sender's own loss waited for a stuck payload"
