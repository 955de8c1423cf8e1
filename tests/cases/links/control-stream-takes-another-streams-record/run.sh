#!/usr/bin/env bash
# Bug: A card or middlebox sends a packet with a stale payload, that of the control stream to another machine. The receive succeeds with the other
#   machine's message, and its own is never delivered. The two records need the same length and number.
# Found by: the independent check of the core's promises, by a model.
# Kind: wrong answer, and lost data
# Takes: one fault, of a rare kind: a payload that is replaced before TCP's checksum is made
# Promise: Promise 1. docs/contract.md: "Bytes that the network changes are caught by a checksum and sent again."
# With CONTROL=1 the card also changes one bit of each stale payload.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
native ../direct-connection-takes-another-connections-record/card.cpp
hosts 3
export ORRERY_PROTOCOL=eager

# The card goes between machine 0 and the switch.
ip -n "$net-hub" -batch - << END || cannot "no tap devices"
tuntap add inner mode tap
tuntap add outer mode tap
link add slot up type bridge
link set port0 master slot
link set inner master slot up
link set outer master switch up
END
on hub "$work/card" $((1 - ${CONTROL:-0})) > "$work/faults" &

# The two streams count alike only until one of them is repaired, so the jobs are short and many.
for _ in {1..60}; do
  launchers=()
  for m in 0 1 2; do
    on $m timeout -k 3 60 "$orrery" run --machines 3 --ranks-per-machine 1 --machine-index $m --meet "$(address 0):7000" -- "$work/ranks" \
      >> "$work/log" 2>&1 < /dev/null &
    launchers+=($!)
  done
  wait "${launchers[@]}"
done
damaged=$(grep -c damaged "$work/faults") || cannot "no packet was damaged: $(cat "$work/log")"
wrong=$(grep -c ^wrong: "$work/log") && broken "$wrong receives got wrong bytes, from $damaged damaged packets; $(grep -m 1 ^wrong: "$work/log")"
[ "$(grep -c ^finished "$work/log")" = 60 ] || broken "a job failed after $damaged damaged packets: $(head -3 "$work/log" | tr '\n' ' ')"
held "every halo was right, after $damaged damaged packets"
