#!/bin/bash
# Bug: In the simulation, a receive of 8 B that is posted 2.05 s after two cuts within 3.2 s takes about a second.
# Promise: docs/contract.md 5, which sets apart only the 2 s after a cut.
# Cause: The connection is still in TCP's back-off. The control has no second cut.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
