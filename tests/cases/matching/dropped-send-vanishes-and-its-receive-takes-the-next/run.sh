#!/bin/bash
# Bug: A rank posts a large send and drops the request. If the agent had not yet put its envelope on the link, as at the first contact or
#   behind a full window, the message vanishes without a trace. Its receive doesn't fail: it succeeds with the sender's next message, or
#   waits for ever if there is none. A moment later the same drop makes that receive fail, and the sender can't tell which has happened.
# Promise: orrery.hpp, on dropping a request: "If it is a send whose bytes are still here, the receive that matches it fails."
#   docs/contract.md 2, "no receive skips a lost message and takes a later one, unless the application has been told of the failure".
# Cause: An abandoned send that is still queued ends at once and stays in its line as a husk (src/core/message/sender_answers.cpp:210-214),
#   which is thrown away when its turn comes (src/core/message/sender.cpp:208). One that is sent back at the cap on envelopes ends
#   likewise (outbox_answers.cpp:22).
# Fix: Send the husk's envelope without a payload, as is done for an unreadable buffer (outbox.cpp:289-294), so that its receive finds it
#   withdrawn. Not tried. In the control the machines have met before.
. "$(dirname "$0")/../../lib.sh"
native dropped.cpp
job() { timeout 20 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/dropped" "$1" 2>&1; }
job control | grep -q "failed with message_withdrawn" || cannot "the control's receive did not fail"
for round in 1 2 3; do
  job first | tee "$work/out"
  grep -q "got block 2" "$work/out" && broken "the receive for a dropped send succeeded with the next message"
  grep -q "failed with message_withdrawn" "$work/out" || cannot "an unexpected outcome"
done
held "the receive for a dropped send failed 3 times"
