#!/bin/bash
# Bug: Two machines rejoin at new addresses through a third, which dies before it has told either of the other. Without multicast they never meet.
# Promise: docs/contract.md 4: "When a cut heals or a rank restarts, the application gets an event".
# Cause: Each has only the other's old address, and no live agent knows both. With CONTROL=1 the network carries multicast.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
