#!/bin/bash
# Bug: A firewall drops all that follows the first 3 KB of each connection between two machines. A message neither arrives nor fails within 5 s.
# Found by: the review of the changed documents, by a model.
# Promise: docs/contract.md 4: an operation "completes with an error within 5 seconds".
# Cause: Knocks pass, and each one that is answered gives the link more time, up to 15 s. With CONTROL=1 the firewall drops all of TCP.
. "$(dirname "$0")/../../lib.sh"
native ../damage-to-every-large-packet-gives-no-error/case.cpp
hosts 2
for m in 0 1; do
  on $m timeout 90 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "$work" 60000 >> "$work/log" 2>&1 < /dev/null &
done
timeout 40 sh -c "until [ -e '$work/ready' ]; do sleep 0.02; done" || cannot "the job did not start: $(cat "$work/log")"
passes=${PASSES:-3000}
[ -z "${CONTROL:-}" ] || passes=0
on 1 nft -f - <<< "table ip faults {
  chain c { type filter hook input priority 0; ip saddr $(address 0) tcp sport != 7000 ct bytes > $passes drop; }
}" || lacks "nftables with connection tracking"
timeout 7 sh -c "until [ -e '$work/sent' ]; do sleep 0.02; done" || broken "a message neither arrived nor failed in 7 s"
held "the send gave $(head -n 1 "$work/log")"
