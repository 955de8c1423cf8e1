#!/bin/bash
# Bug: A rank protects a page of its region while a peer writes to it. A write that was under way changes the page after `mprotect` has returned.
# Found by: the developer, while fixing write-reaches-a-process-with-a-reused-id.
# Promise: Implied by docs/api.md: "an `mprotect` counts as it does there". A program that tracks dirty pages so would miss that write.
# Cause: The agent looks up the page's rights, and then stores by a way that ignores them: /proc/PID/mem, or its own mapping of an Allocation.
#   Even process_vm_writev first pins the page and then copies. With CONTROL=1 the rank withdraws the region first.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
changed=
for way in "on allocation" "on ordinary" "off ordinary" "off allocation" "on allocation" "on allocation"; do
  read -r cross memory <<< "$way"
  count=$(ORRERY_CROSS_MEMORY=$cross timeout 30 "$orrery" run --ranks-per-machine 2 -- "$work/case" "$memory" < /dev/null) || cannot "the job failed"
  echo "cross memory $cross, $memory: $count"
  [ "${count%% *}" = 0 ] || changed+=" [$way]"
done
[ -z "$changed" ] || broken "a protected page changed:$changed"
held "no protected page changed"
