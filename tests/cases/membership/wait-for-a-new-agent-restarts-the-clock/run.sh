#!/bin/bash
# Bug: A machine's agent is replaced behind a cut, and rank 0 sends to the address of a new endpoint there. After 3.3 s datagrams pass again, but TCP
#   stays cut. The send fails only after some 7.8 s.
# Promise: contract.md 4: an error within 5 s of the later of the fault and the post. "Nothing else restarts or extends the clock."
# Cause: The Resolver holds the send for up to 4 s. Once the start is met, the new link gets its whole 4.4 s on top of that.
# With CONTROL=1 the cut stays whole, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native late.cpp
cd "$work"
hosts 2
for m in 0 1; do
  on $m "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue -- ./late >> log 2>&1 < /dev/null &
done
for _ in {1..200}; do [ -s agent-0 -a -s agent-1 ] && break; sleep 0.05; done
[ -s agent-1 ] || cannot "the job did not start"
sleep 0.5
sever 0 1
kill -KILL "$(cat agent-1)"
for _ in {1..200}; do grep -q ^posted log && break; sleep 0.02; done
sleep "${WAIT:-3.3}"
[ -n "${CONTROL:-}" ] || on hub nft insert rule bridge faults c meta l4proto udp accept || lacks "nftables"
for _ in {1..150}; do grep -q ^ended log && break; sleep 0.1; done
cat log
took=$(sed -n 's/^ended after \([0-9]*\) ms: [pt].*/\1/p' log)
[ -n "$took" ] || cannot "the send did not fail"
((took > 5000)) && broken "the error came $took ms after the post"
held "the error came $took ms after the post"
