#!/usr/bin/env bash
# Bug: An agent is linked to seven machines and has 16 descriptors to spare. TCP to those is cut for under 2 s. `Endpoint::open` on its
#   machine fails meanwhile, with "the agent has no descriptor or address space left". Before there were knocks it succeeded.
# Found by: the independent test of the knocks, by a model.
# Promise: docs/contract.md 4: "A pause or cut of up to 2 s ... causes no error". journal/knocks.md: no knocks "when descriptors are short".
# Cause: Each stalled link keeps about seven knocks open, and Knocker::knock takes descriptors down to the last. They are only stopped by
#   TcpNetwork::free_descriptors, when a connection to another machine lacks one. A redial reuses its own, and a local attach doesn't count.
# Control: With CONTROL=1 nothing is cut.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
machines=8 left=${LEFT:-16}
hosts $machines
: > "$work/log"
await() { timeout 25 sh -c "until grep -q '^$1' '$work/log'; do sleep 0.02; done" || { cat "$work/log"; cannot "no rank said '$1'"; }; }
for ((m = 0; m < machines; ++m)); do
  on $m timeout -k 2 55 "$orrery" run --pmix off --machines $machines --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "$work/cut" "$left" >> "$work/log" 2>&1 < /dev/null &
done
await ready
if [ -z "${CONTROL:-}" ]; then
  on hub nft -f - <<< "table bridge faults {
    chain c { type filter hook forward priority 0; tcp sport != 7000 tcp dport != 7000 drop; }
  }" || lacks "nftables"
fi
touch "$work/cut"
sleep 1.8
[ -n "${CONTROL:-}" ] || heal
await open:
cat "$work/log"
outcome=$(sed -n 's/^open: //p' "$work/log")
[ "$outcome" = success ] || broken "with $left descriptors to spare, in a cut of 1.8 s, $outcome"
held "with $left descriptors to spare, an endpoint was opened"
