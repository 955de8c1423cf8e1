#!/bin/bash
# Bug: A rank leaves with buffer-only sends to two peers, and one of them dies. `leave` reports that only when the other, which is alive, has
#   posted its receive.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds."
# Cause: The live peer's message is in the leaver's memory, so the call waited for its receive. It must still arrive. In the control that peer receives at once.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
verdicts=$(timeout 60 "$orrery" run --machines 3 --on-failure continue -- "$work/case" ${CONTROL:+control} 2>&1 < /dev/null |
  grep -E "^(held|broken): ") || cannot "the program gave no verdict"
verdict=$(sort <<< "$verdicts" | head -1)
${verdict%%:*} "${verdict#*: }"
