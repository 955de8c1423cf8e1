#!/bin/bash
# Bug: A rank sends a message, which succeeds, and computes. Meanwhile its own agent dies and is replaced, so the receiver's machine drops
#   the message. The rank's `flush` and `leave` then succeed. No call of the sender has failed, and the message can never be received.
# Promise: docs/api.md, on a leave's success: "Every message that the endpoint sent successfully stays receivable, even if this machine is
#   switched off at once or another process takes the endpoint's place." orrery.hpp: "After a success, all that was sent successfully stays
#   receivable, whatever happens to this machine."
# Cause: Which machines may keep an endpoint's messages is known to its agent only (`message_holders`), and a survivor starts anew with
#   none. Session::adopt (src/rank/session/session.cpp:124) remembers nothing of it, so Session::leave (src/rank/session/session.cpp:154) reports on the
#   last incarnation's messages alone.
# Fix: Remember in the session that a send had succeeded under an agent that was lost, and fail the leave with `agent_lost` then, at least
#   until the application has acknowledged its own return. Not tried. With CONTROL=1 the agent is not killed, and the message is received.
. "$(dirname "$0")/../../lib.sh"
native leave.cpp
STAGE=$work timeout 60 "$orrery" run --machines 2 --on-failure continue -- "$work/leave" ${CONTROL:+control} > "$work/log" 2>&1 < /dev/null
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
