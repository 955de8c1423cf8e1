#!/bin/bash
# Bug: Under `--on-failure restart`, a rank fails by returning 1 from `main`. Its successor sends a message, which succeeds. The peer's
#   wildcard receive, which was posted all along, neither matches nor fails, and waits for ever. The same program recovers if the rank is
#   killed instead.
# Promise: docs/contract.md 4, "It never hangs", and 5, "Between live, connected peers, a posted transfer finishes within twice its wire
#   time plus 50 ms". docs/limits.md admits this.
# Cause: Losses::succeed_leaver (src/core/endpoint/peer_failures.cpp:116-123) estranges the successor as a loss that is acknowledged already. So
#   its messages are set aside (src/core/message/receiver.cpp:108), and no wildcard is failed to make the application look at its events.
# Fix: Fail a wildcard with `peer_returned`, naming the member, when a message that it accepts is set aside for a return that is not
#   acknowledged. The leave itself then still fails no wildcard. That would also end the like wait of a rank that has acknowledged a `lost`
#   but not yet the return. Not tried. With CONTROL=1 the rank is killed.
. "$(dirname "$0")/../../lib.sh"
native restart.cpp
STAGE=$work timeout 90 "$orrery" run --machines 2 --on-failure restart -- "$work/restart" ${CONTROL:+control} > "$work/log" 2>&1 < /dev/null
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
