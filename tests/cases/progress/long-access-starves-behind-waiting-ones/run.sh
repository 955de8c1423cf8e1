#!/bin/bash
# Bug: Over a long link, a rank keeps eight atomics in flight to pages that each take 20 ms to come in. Its write of 1 MB, or its read or write
#   of 64 KB, to resident memory of the same target then waits until the atomics stop. It needs root, for userfaultfd.
# Promise: 5 (B13, C33). The known issue allows a stuck page's time and 100 ms.
# Cause: The atomics wait in the target's WaitingRoom, and begin each holdup as the last one ends. The long access finds no place there, and
#   the Rota owes it no turn, as it is of the same party. With CONTROL=1 no page is slow.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
starved=0
for trial in "write 1048576" "write 65536" "read 65536"; do
  timeout 60 "$orrery" run --pmix off --machines 2 --network long-haul -- "$work/case" $trial > "$work/log" 2>&1 < /dev/null
  read -r _ passes gave_up < <(grep '^result:' "$work/log") || { cat "$work/log"; cannot "the program gave no result"; }
  echo "$trial: $passes atomics passed it"
  ((starved += gave_up))
done
((starved == 0)) || broken "$starved of 3 long accesses waited until the atomics stopped, after 250 of them and 5 s"
held "no long access waited for the atomics to stop"
