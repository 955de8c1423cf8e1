#!/bin/bash
# Bug: A rank leaves, and its machine is then cut off. Its process exits with a failure, and is restarted. Beyond the cut nobody is told that
#   the successor is lost, so a wildcard that waits for its message goes on waiting until the cut heals.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context".
# Cause: All that the peers know is that the rank has left. In the control the process fails just before the cut.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
