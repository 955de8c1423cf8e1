#!/usr/bin/env bash
# Bug: The links between twelve machines lose a quarter of their packets at random. Sends between live ranks fail with `peer_unreachable`. With LOSS=20 that is rarer.
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes".
# Cause: TCP backs off, and each new connection needs a handshake, so a stream may get nothing through in the 4.4 s that a cut is given.
# Control: With CONTROL=1 no packet is lost.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
machines=12 loss=${LOSS:-25}
[ -z "${CONTROL:-}" ] || loss=0
hosts $machines
: > "$work/log"
await() { timeout 70 sh -c "until [ \$(grep -c '^$1' '$work/log') = $2 ]; do sleep 0.05; done" || cannot "too few ranks said '$1'"; }
for ((m = 0; m < machines; ++m)); do
  ip -n "$net-$m" link set eth0 gso_max_segs 1
  # This is TCP's least time-out before Linux 6.15. It stands in for a long link too.
  ip -n "$net-$m" route replace 10.78.0.0/24 dev eth0 rto_min 200ms
  on $m timeout -k 2 100 "$orrery" run --pmix off --machines $machines --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "$work/lossy" >> "$work/log" 2>&1 < /dev/null &
done
await ready 1
sleep 0.5
on hub nft -f - <<< "table bridge faults {
  chain c { type filter hook forward priority 0; ether type ip numgen random mod 100 < $loss drop; }
}" || lacks "nftables"
touch "$work/lossy"
await ended $machines
grep -m1 '^failed' "$work/log" && broken "with $loss% loss, $(grep -c '^failed' "$work/log") of 132 senders failed"
held "with $loss% loss, no send failed"
