#!/usr/bin/env bash
# Bug: A team's program fails by itself at the same step in every generation. That should end it with `no_progress` after five. But if one path to a
#   spare machine is cut, it makes new generations for ever, and the job never ends.
# Found by: the independent test of teams and the operator's tools, by a model.
# Kind: hang
# Takes: one fault
# Promise: docs/recovery.md: `no_progress` when "five generations in a row have ended with no fault and no new checkpoint, as when the program itself fails".
# Cause: Member::adopt calls `suspect` for each member that is suspected already, and `suspect` sets `saw_fault` first of all.
#   With CONTROL=1 nothing is cut.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 4
: > "$work/log"
for m in 0 1 2 3; do
  on $m timeout -k 2 80 "$orrery" run --machines 4 --spare-machines 1 --machine-index $m --meet "$(address 0):7000" --on-failure recover \
    -- "$work/ranks" "$work/go" >> "$work/log" 2>&1 < /dev/null &
done
timeout 20 sh -c "until grep -q '^generation' '$work/log'; do sleep 0.1; done" || cannot "the team did not start: $(cat "$work/log")"
sleep 1
[ -n "${CONTROL:-}" ] || sever 2 3
sleep 5
touch "$work/go"
for ((tenths = 0; tenths < 400; ++tenths)); do
  ! grep -q 'gives up' "$work/log" && (($(grep -c '^generation' "$work/log") <= 15)) || break
  sleep 0.1
done
grep -v 'went back' "$work/log" | tail -n 5
count=$(grep -c '^generation' "$work/log")
grep -q 'generations in a row' "$work/log" && ((count <= 15)) && held "the team gave up after $count generations"
((count > 15)) || cannot "only $count generations"
broken "$count generations have failed at the same step, with no new fault or checkpoint, and the team goes on"
