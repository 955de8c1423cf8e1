#!/bin/bash
# Bug: A start of a machine is paused with its clock before anybody has heard it, and the operator starts another. That one works, and sends
#   a message, which succeeds. It is then out of touch for 8 s, in which the zombie wakes and takes a new seat by itself. The live successor
#   is shut out of the job for good, and its message is dropped. The case runs on the simulation, as real processes can't have their clocks
#   stopped.
# Promise: docs/contract.md 1: acknowledged messages from a lost peer "become receivable again, in order, if that same incarnation resumes",
#   and 4: "When a cut heals or a rank restarts, the application gets an event, and can resume with that peer". docs/limits.md admits this.
# Cause: SeatDispute::judge (src/core/membership/seat_dispute.cpp:81-85) wins as soon as the rival is lost, and under `--on-failure restart`
#   the launcher then seats itself again (src/launch/machine.cpp:196). Nobody has asked for that restart.
# Fix: Never take a new seat unasked: end with "start this machine again with --rejoin" under every policy, as `continue` does already. Only
#   the operator can know which start is meant to live. The price is one more `--rejoin` for a start that was seated too early below a dead
#   one. The simulation's `seat_again` must follow. The simulation never runs the launcher, so a change there alone is no fix, though this
#   case would pass. The launcher's part needs a test on real processes. Not tried. With CONTROL=1 the zombie's clock runs on.
. "$(dirname "$0")/../../lib.sh"
simulation zombie.cpp
timeout 90 "$work/zombie" ${CONTROL:+control} > "$work/log"
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
