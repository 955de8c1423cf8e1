#!/bin/bash
# Bug: A machine is started twice by `--rejoin`, the second time through a machine whose clock had stood still in a pause. The first start
#   is only paused. A peer receives from the second start, and then the first wakes and takes the place back with its old ranks. The peer is
#   told `restarted`, receives from the older incarnation, and a message whose send had succeeded is dropped. The case runs on the
#   simulation, as real processes can't have their clocks stopped.
# Promise: docs/contract.md 1: never "from a dead sender's older incarnation", "Which one is current is settled by a fresh challenge, never
#   by a disk or a wall clock", and a message is never delivered "after the receiver has been told of that loss or of the successor".
#   docs/limits.md admits the wrong order, but not that the older start's ranks are heard again.
# Cause: Starts are ordered by the job's age at their seat, which was too early for the second. Succession::settle_identity
#   (src/core/membership/incarnation_order.cpp:24-33) goes over to any higher card that answers, also from a start that it hears well and that the
#   claimant knows nothing of.
# Fix: The order can't be known, but the wrong answer can be avoided. Let a card name the incarnation that it was seated over. A machine
#   whose present occupant is alive, and is not the one that the claimant was seated over or an earlier one, turns the claimant away, and
#   the claimant's launcher must rejoin with new ranks, as after a won SeatDispute. The case passes if the older ranks are not heard and the
#   successor's message is delivered. Not tried. With CONTROL=1 the clock runs on.
. "$(dirname "$0")/../../lib.sh"
simulation older.cpp
timeout 90 "$work/older" ${CONTROL:+control} > "$work/log"
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
