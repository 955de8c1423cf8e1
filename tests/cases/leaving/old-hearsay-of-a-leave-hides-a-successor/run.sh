#!/bin/bash
# Bug: In the simulation, a restarted machine takes a dead machine's rank for a leaver, and is never told that its successor is lost.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context".
# Cause: It has believed a machine that missed the restart behind a cut. Newer hearsay comes 50 ms later, and is not acted on.
#   In the control, the newer hearsay comes before the machine is given up.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
