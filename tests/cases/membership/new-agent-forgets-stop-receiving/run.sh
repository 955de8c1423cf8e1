#!/bin/bash
# Bug: A rank calls stop_receiving, and its agent is replaced. Its receives then wait and succeed again, and messages to it are accepted.
# Promise: orrery.hpp, Endpoint::stop_receiving: "Receives fail and messages are refused from then on, so that no peer waits for this endpoint in turn."
# Cause: Only the agent keeps that state, and the session doesn't tell the next one. With CONTROL=1 the agent stays.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout 60 "$orrery" run --pmix off --machines 2 --on-failure continue -- "$work/case" "$work" > "$work/log" 2>&1 < /dev/null
cat "$work/log"
[ "$(grep -c ^outcome "$work/log")" = 2 ] || cannot "the job did not finish"
wrong=$(grep -c "^outcome wrong" "$work/log") && broken "$wrong of 2 operations were not refused after stop_receiving"
held "the receive and the send failed"
