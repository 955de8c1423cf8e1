#!/bin/bash
# Bug: Under `ulimit -n` of 8 to 12, a process of `orrery run` aborts with "bug at event_loop.cpp:19". At the limits around those it says what it lacks.
# Promise: docs/running.md gives the status 134 to a rank or agent that aborted, and 1 to "Anything else".
# Cause: EventLoop's constructor (src/launch/event_loop.cpp:25) doesn't check epoll_create1 and eventfd, so an invariant meets the missing descriptor.
#   The descriptor for signals is watched in the same way.
# Fix: Check those descriptors, and fail with the system's reason. Not tried. With CONTROL=1 the limits are 13 to 40, and the case passes.
. "$(dirname "$0")/../../lib.sh"
aborts=()
for limit in $([ -n "${CONTROL:-}" ] && seq 13 40 || seq 5 40); do
  said=$(timeout -k 2 15 prlimit --nofile=$limit "$orrery" run --machines 2 --pmix off -- true 2>&1 < /dev/null)
  status=$?
  echo "limit $limit: status $status: $(head -1 <<< "$said")"
  { ((status > 127 || status == 124)) || [[ $said == *"bug at"* ]]; } && aborts+=($limit)
done
((${#aborts[@]} == 0)) || broken "a launcher or agent crashed or hung at the limits ${aborts[*]}"
held "every run succeeded or gave an error"
