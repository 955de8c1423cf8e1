#!/bin/bash
# Bug: In the simulation, a receive of 14 B that is posted 2.4 s after a cut of 3.1 s has healed takes 0.78 s.
# Promise: docs/contract.md 5, which sets apart only the 2 s after a cut.
# Cause: The connection is still in TCP's back-off. In the control the cut is short.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
