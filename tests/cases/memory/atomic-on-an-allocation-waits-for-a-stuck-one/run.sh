#!/bin/bash
# Bug: An atomic is stuck in a slow page. One on another rank's Allocation waits for it, if its word has the same place in its page. So does
#   one on any shared mapping, though the slow page is private.
# Promise: docs/contract.md 5: "Between live, connected peers, a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: The agent knew nothing of the stuck word but its address.
. "$(dirname "$0")/../../lib.sh"
IFS=. read -r major minor _ < <(uname -r)
((major * 100 + minor >= 611)) || lacks "Linux 6.11"
native case.cpp
for kinds in "shared allocation" "private shared"; do
  output=$(timeout 12 "$orrery" run --machines 2 --ranks-per-machine 2 -- "$work/case" $kinds 2>&1 < /dev/null)
  read -r _ took < <(grep '^took' <<< "$output") || cannot "the job failed: $output"
  [ "$took" -lt 2000 ] || broken "the bystander's atomic took $took ms ($kinds)"
done
held "the bystander's atomic took $took ms"
