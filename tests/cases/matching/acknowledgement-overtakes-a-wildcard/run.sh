#!/bin/bash
# Bug: A rank acknowledges two of a lost machine's three ranks, posts a wildcard, and acknowledges the third. The wildcard doesn't fail.
#   This case runs on the simulation.
# Found by: the simulation.
# Promise: docs/contract.md 4: a wildcard fails for a lost member until the application acknowledges the loss.
# Cause: The last two acknowledgements are merged, and the wildcard waits for their one answer. The control leaves out the last.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
