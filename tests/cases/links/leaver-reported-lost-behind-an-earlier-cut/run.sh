#!/bin/bash
# Bug: A rank leaves, which succeeds, while a machine that has no link to it is cut off from the job.
#   That machine reports the leaver as lost, together with the ranks that are still there.
# Promise: docs/contract.md 1: "A sender that leaves cleanly has not died: ... nobody's wildcard fails."
# Cause: A leave waits only for linked machines and neighbours. In the control the machine has a link, so the leave fails for it.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
