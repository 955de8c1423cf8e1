#!/bin/bash
# Bug: A firewall resets every connection between two machines once it has carried 100 KB. A message of 4 MB then neither arrives nor fails within 5 s.
# Promise: docs/contract.md 4: an operation "completes with an error within 5 seconds". Or promise 5, if the peers count as connected.
# Cause: Each new lane brings bytes, which count as progress eight times. Puller::watch_lanes then waits for timing::longest_lane_stall, which is 15 s.
#   Any slice that lands starts that anew. With CONTROL=1 nothing is reset.
. "$(dirname "$0")/../../lib.sh"
native ../damage-to-every-large-packet-gives-no-error/case.cpp
hosts 2
for m in 0 1; do
  on $m timeout 90 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "$work" 4000000 >> "$work/log" 2>&1 < /dev/null &
done
timeout 40 sh -c "until [ -e '$work/ready' ]; do sleep 0.02; done" || cannot "the job did not start: $(cat "$work/log")"
[ -n "${CONTROL:-}" ] || on 1 nft -f - <<< "table ip faults {
  chain c { type filter hook input priority 0; ip saddr $(address 0) tcp sport != 7000 ct bytes > 100000 reject with tcp reset; }
}" || lacks "nftables with connection tracking"
sleep 1
touch "$work/end"
timeout 7 sh -c "until [ -e '$work/sent' ] && [ -e '$work/received' ]; do sleep 0.02; done" || broken "a message neither arrived nor failed in 7 s"
touch "$work/over"
wait
grep -q '^wrong' "$work/log" && broken "a message was wrong"
held "both ranks had their outcomes in time"
