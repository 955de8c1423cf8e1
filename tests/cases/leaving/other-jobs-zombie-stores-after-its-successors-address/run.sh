#!/usr/bin/env bash
# Bug: A machine of another job is paused, and is started again with --rejoin. An endpoint makes a group of a new rank's address there. When the old machine wakes, the old
#   rank's atomic still lands at that endpoint.
# Promise: docs/api.md: "Whatever became of the predecessor, none of its writes or atomics lands after the call that took the address has returned."
# Cause: Each launcher of another job's machine has a record of its own (Directory::place_of), so the address says nothing about the old one.
#   With CONTROL=1 the target is in the writer's own job.
. "$(dirname "$0")/../../lib.sh"
simulation zombie.cpp
timeout 90 "$work/zombie" ${CONTROL:+control} > "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || { cat "$work/log"; cannot "the program gave no verdict"; }
${verdict%%:*} "${verdict#*: }"
