#!/bin/bash
# Bug: A machine's only peer loses its power, and the machine is then paused with its clock for 10 s. Its receive fails only seconds after it wakes.
# Promise: docs/contract.md 4: "If the 5 s end during such a pause, or within 0.5 s after it, the error comes within 0.5 s of waking."
# Cause: AgentClock learns of such a pause only from another machine's heartbeat. With CONTROL=1 the clock runs.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
