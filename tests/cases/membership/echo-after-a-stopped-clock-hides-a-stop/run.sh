#!/bin/bash
# Bug: A rank stops, its machine is paused with its clock, and soon after waking it is cut off from a peer. That peer hears of the stop after more than 5 s.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context".
# Cause: The machine answers a ping before it knows of its pause, so its echo understates the rank's silence and renews a whole lease. In the control the clock runs.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
