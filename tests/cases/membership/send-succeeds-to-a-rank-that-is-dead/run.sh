#!/bin/bash
# Bug: A rank dies while its agent is paused for a moment. Sends to it that are posted after its process has ended succeed when the agent wakes.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds".
# Cause: The agent took its ranks' commands, and the streams, before the event of the death. With CONTROL=1 the agent is not paused.
. "$(dirname "$0")/../../lib.sh"
native dead.cpp
for round in 1 2 3; do
  # The order in which the agent serves its input depends on the layout of the cores.
  for binding in "--bind none" "--bind core --cores-per-machine 3"; do
    [[ $binding = *3 && $(nproc) -lt 3 ]] && continue
    output=$(timeout 60 "$orrery" run $binding --machines 1 --ranks-per-machine 2 --on-failure continue -- "$work/dead" ${CONTROL:+control} 2>&1)
    count=$(sed -n 's/^succeeded: //p' <<< "$output")
    [ -n "$count" ] || cannot "$output"
    [ "$count" = 0 ] || broken "$count sends succeeded that were posted after their receiver had died"
  done
done
held "every send to the dead rank failed"
