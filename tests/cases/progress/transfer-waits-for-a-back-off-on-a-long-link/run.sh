#!/bin/bash
# Bug: In the simulation, at a round trip of 100 ms, a message that is posted 2.05 s after two harmless cuts takes about a second.
# Promise: docs/contract.md 5, which sets apart only the 2 s after a cut.
# Cause: An acknowledgement that nobody waits for is still in TCP's back-off. The control has no second cut.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
