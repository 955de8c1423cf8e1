#!/bin/bash
# Bug: `leave()` fails, here because the agent is gone along with a message that it held. A program that tries again gets success.
# Promise: orrery.hpp, `leave`: "After a success, all that was sent successfully stays receivable, whatever happens to this machine."
#   docs/contract.md 4, an operation "never reports success unless it really succeeded".
# Cause: Session::leave returns success whenever the endpoint is closed already (src/rank/session/session.cpp:151), whatever the first result was.
# Fix: Keep the first result and return it again. That was tried, and the case then passes.
. "$(dirname "$0")/../../lib.sh"
native twice.cpp
timeout 30 "$work/twice" 2>&1 | tee "$work/out"
grep -q "first leave: agent_lost" "$work/out" || cannot "the first leave did not fail"
grep -q "second leave: success" "$work/out" && broken "the second leave reported success, after the first had failed"
held "the second leave failed too"
