#!/usr/bin/env bash
# Bug: A rank ends well, and leaves a filter that prints to its two streams in turn. The launcher's reader is slow, and holds the filter up all the time.
#   The filter is cut off even so, over half of the output is lost, and the status is 0. Before 74499fa all of it came.
# Promise: docs/running.md: time for which the launcher's reader holds such a process up doesn't count against its grace. (R22)
# Cause: Machine::await_last_output (src/launch/machine_stop.cpp) takes the longer of the two streams' times held up. Streams that are held up one after
#   the other need the time for which either was. With CONTROL=1 the same bytes go to one stream.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 -w "$here/ends.c" -o "$work/ends" || cannot "ends.c does not compile"
mode=write; [ -z "${CONTROL:-}" ] || mode=control
timeout 60 "$orrery" run --pmix off --grace 1 -- sh -c "'$work/ends' $mode & exit 0" 2>&1 < /dev/null | "$work/ends" read > "$work/count"
status=${PIPESTATUS[0]}
(($(< "$work/count") == 160 << 20)) || broken "$(($(< "$work/count") >> 20)) of 160 MB came, and the status was $status"
held "all 160 MB came"
