#!/bin/bash
# Bug: Rank 1 has once left and been restarted, which rank 0 has acknowledged. Later rank 0's own agent dies and is replaced. Rank 0 is then told that
#   rank 1 has `restarted`, though it is the same process and incarnation on a machine that nothing has happened to. A program that believes that throws
#   away or sends again what it had agreed with that peer. Under random faults the event sometimes even named the incarnation that had left.
#   It seems to need rank 0 to attach to its new agent before the other machine has answered, so the case uses the profile `long-haul`. On plain
#   loopback it showed in about half of the tries on a busy host, and in none on an idle one.
# Promise: types.hpp: "resumed: The same incarnation is back" and "restarted: A successor has joined".
# Cause: Not traced. From outside, the new agent learns of the old leaver from the roster, and reports it and its successor as news. The case
#   restarted-rank-reported-as-resumed has the opposite mistake, and probably the same cure.
# Fix: Judge each return by the incarnation that the application last knew, and report no incarnation that is older. Not tried. In the control
#   rank 1 has never left.
. "$(dirname "$0")/../../lib.sh"
native events.cpp

play() { timeout 40 "$orrery" run --machines 2 --network long-haul --on-failure restart -- "$work/events" "$1" 2> /dev/null; }
[[ $(play control) == right:* ]] || cannot "the control failed"
for round in 1 2 3; do
  for try in 1 2 3 4; do play left >> "$work/outcomes" & done
  wait
done
wrong=$(grep -c '^wrong' "$work/outcomes") right=$(grep -c '^right' "$work/outcomes")
((wrong == 0)) || broken "in $wrong of 12 tries $(grep -m1 '^wrong' "$work/outcomes" | cut -d' ' -f2-)"
((right >= 10)) || cannot "only $right of 12 tries gave an outcome"
held "the peer was reported as resumed in all $right tries"
