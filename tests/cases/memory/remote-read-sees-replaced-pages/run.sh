#!/bin/bash
# Bug: A rank maps fresh pages over an exposed Allocation and writes to them. A later read from another machine succeeds with the old pages' bytes.
# Promise: Promise 3: a completed remote read is at least as new as the last write that the target finished before it.
# Cause: The agent counted no arrival on plain TCP, and so trusted its last look at the rank's mappings. With CONTROL=1 the memory is ordinary.
. "$(dirname "$0")/../../lib.sh"
native remap.cpp
found=$(ORRERY_CHECKSUM=off timeout 60 "$orrery" run --machines 2 --ranks-per-machine 1 -- "$work/remap" ${CONTROL:+ordinary} 2> "$work/errors" < /dev/null | grep found | xargs)
[[ $found == "found 1 found "* ]] || cannot "the reads did not end: $(tail -n 1 "$work/errors")"
[[ $found == "found 1 found 2" ]] || broken "the second read returned the old pages"
native unannounced.cpp
for setting in ORRERY_CHECKSUM={off,on} ORRERY_{CROSS_MEMORY,COURIERS}=off; do
  for layout in "--machines 2" "--machines 1 --ranks-per-machine 2"; do
    rm -f "$work/turns"
    stale=$(env $setting timeout 60 "$orrery" run $layout -- "$work/unannounced" "$work/turns" < /dev/null) || broken "the job failed with $setting $layout"
    [ -z "$stale" ] || broken "with $setting $layout, the old pages served: ${stale//$'\n'/, }"
  done
done
held "reads, writes, atomics and receives used the new pages"
