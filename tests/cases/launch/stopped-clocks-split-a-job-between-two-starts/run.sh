#!/bin/bash
# Bug: A machine is started twice, the second time through one whose clock had stood still. A machine that has met the first start is never told of the second.
# Promise: docs/contract.md 4: "When a cut heals or a rank restarts, the application gets an event".
# Cause: The later start has the lower seat, and each machine stays with the start that it met first. In the control the clock runs.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
