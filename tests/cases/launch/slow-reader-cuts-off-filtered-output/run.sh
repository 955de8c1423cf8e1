#!/usr/bin/env bash
# Bug: A rank's output goes through a filter that prints at the end, such as `sort` or `tac`, and the launcher's reader takes about 3 MB/s, as over ssh.
#   The filter is killed with most of the output unprinted, and the status is 0. A reader that stalls altogether gets all of it.
# Promise: journal/bugs/launch/filtered-output-is-cut-off.md: the grace is "not counting the time for which its own reader holds the output up". CHANGELOG.md: "Output
#   that a rank sends through a filter is no longer cut off at the job's end." (R2)
# Cause: src/launch/output.hpp, was_held_up: a period of 50 ms is excused only if nothing at all was read in it. With CONTROL=1 the reader stalls for 8 s instead.
. "$(dirname "$0")/../../lib.sh"
read_slowly() {
  /usr/bin/python3 -c '
import os, time
lines = 0
while part := os.read(0, 65536):
    lines += part.count(b"\n")
    time.sleep(0.02)
print(lines)'
}
# Rank 0's idle process must not use up the time of rank 1's filter.
timeout 120 "$orrery" run --pmix off --ranks-per-machine 2 -- \
  bash -c 'if [ $ORRERY_RANK = 0 ]; then sleep 600 & else exec > >(tac); seq 3000000; fi' |
  if [ -n "${CONTROL:-}" ]; then sleep 8; wc -l; else read_slowly; fi > "$work/count"
status=${PIPESTATUS[0]} lines=$(< "$work/count")
((lines == 3000000 && status == 0)) || broken "$lines of 3000000 lines arrived, and the status is $status"
held "$lines lines arrived, and the status is $status"
