#!/bin/bash
# Bug: Three programs form a group by their addresses. One dies. A member that is in a barrier, and whose partner in it is computing, gets no
#   error until that partner calls too: 11.5 s later here, and as long as the partner likes. A wildcard in the same place fails at once.
# Promise: docs/contract.md 4, "A wildcard receive fails within 5 s of losing any member of its context... Collectives fail the same way. A
#   member is lost to a rank if it died".
# Cause: Only a link tells of the loss of an endpoint that is not a rank of one's own job. A wildcard opens links to all such members
#   (src/core/message/receiver.cpp:247-256). A collective posts only named receives, so it watches none but its direct partners.
# Fix: Have a group's first collective ask the agent to watch its members, as a wildcard does. Not tried. The control waits in a wildcard.
. "$(dirname "$0")/../../lib.sh"
native members.cpp
export ORRERY_SECRET=$(head -c 16 /dev/urandom | base64) ORRERY_LISTEN=127.0.0.1
play() {
  mkdir "$work/$1"
  for member in 0 1 2; do timeout 40 "$work/members" "$1" "$work/$1" $member 2>&1 & done
  wait
}
read -r outcome took <<< "$(play control)"
[[ $outcome == failed && $took -le 5000 ]] || cannot "the control gave: $outcome $took"
read -r outcome took <<< "$(play barrier)"
[[ $outcome == failed || $outcome == succeeded ]] || cannot "$outcome $took"
[[ $outcome == failed && $took -le 5000 ]] || broken "the barrier $outcome $took ms after a member had died"
held "the barrier failed $took ms after a member had died"
