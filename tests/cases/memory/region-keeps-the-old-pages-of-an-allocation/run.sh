#!/bin/bash
# Bug: A program maps new pages over an Allocation that it has exposed. Reads through the key still give the old pages.
# Promise: docs/memory.md: "Map new pages under an exposed region: reads and writes reach the new pages, under the same key."
# Cause: The agent has its own mapping of the allocator's memory. With CONTROL=1 the memory is ordinary.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
outcome=$(timeout 25 "$orrery" run --machines 2 -- "$work/case" ${CONTROL:+control} < /dev/null) || cannot "the job failed"
[ "$outcome" = sound ] || broken "the read succeeded with the old pages"
native every_way.cpp
for layout in "--machines 2" "--machines 1 --ranks-per-machine 2"; do
  stale=$(timeout 25 "$orrery" run $layout -- "$work/every_way" < /dev/null) || broken "the job failed with $layout"
  [ -z "$stale" ] || broken "with $layout, the old pages served: ${stale//$'\n'/, }"
done
held "reads, writes, atomics and receives used the new pages"
