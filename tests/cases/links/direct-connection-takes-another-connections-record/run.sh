#!/usr/bin/env bash
# Bug: A card or middlebox sends a packet with a stale payload, that of another pair's direct connection. The receive succeeds with the other pair's message, as
#   if its own peer had sent that. The real message is never delivered, though its send succeeds. There is no error and no warning. The two records need the same
#   length and count, which is usual in a stencil, whose pairs send alike in each step.
# Found by: the independent check of the core's promises, by a model.
# Kind: wrong answer, and lost data
# Takes: one fault, of a rare kind: a payload that is replaced before TCP's checksum is made
# Promise: Promise 1. docs/contract.md: "Bytes that the network changes are caught by a checksum and sent again." docs/security.md: it is for "what the card, its
#   bus or a middlebox damages", and "misses one in 2^32" of the larger changes. (B9, C19, C44, S10, Q6)
# Cause: src/core/bypass/direct_stream.cpp: `checksum_of` and the payload's sum start from 0 on every connection, and a record names neither its connection nor its
#   ends. So any connection's record is sound on any other, and `DirectConnection::take_message` takes and acknowledges it if its count is the next one.
# Fix: Start the sum from a value of the connection and its direction, such as one from the handshake's nonces. Do the same for a control stream's record
#   (`RecordHeader::of` in src/wire/records.hpp) and a lane's slice, whose sums start only from their own numbers. With three machines and the protocol eager, such
#   a card put one wrong halo through a control stream in 2 of 4 runs. This case does not cover that, and lanes were not tried.
# Seen: 10 of 10 runs, and the control in 0 of 5.
# With CONTROL=1 the card also changes one bit of each stale payload.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
native card.cpp
hosts 2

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

launchers=()
for m in 0 1; do
  on $m timeout -k 3 60 "$orrery" run --machines 2 --ranks-per-machine 2 --machine-index $m --meet "$(address 0):7000" -- "$work/ranks" \
    >> "$work/log" 2>&1 < /dev/null &
  launchers+=($!)
done
wait "${launchers[@]}"
damaged=$(grep -c damaged "$work/faults") || cannot "no packet was damaged: $(cat "$work/log")"
wrong=$(grep -c ^wrong: "$work/log") && broken "$wrong receives got wrong bytes, from $damaged damaged packets; $(grep -m 1 ^wrong: "$work/log")"
grep -q ^finished "$work/log" || broken "the job failed after $damaged damaged packets: $(head -3 "$work/log" | tr '\n' ' ')"
held "every halo was right, after $damaged damaged packets"
