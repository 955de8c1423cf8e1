#!/usr/bin/env bash
# Bug: If members exit without `leave` as soon as an alltoall of short blocks has succeeded there, it fails at others.
# Found by: the author of a related fix, a model.
# Kind: false error
# Takes: plain use, without a leave
# Promise: docs/collectives.md, The rules: what the others still finish after such an exit.
# Cause: A relay posted its receives from the other relays only after its own work, and by then those could have exited.
# With CONTROL=1 the ranks leave before they exit.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
jobs=0 failed=0
while ((jobs < 40 && SECONDS < 15 && failed < 2)) || ((jobs == 0)); do
  timeout -k 3 20 "$orrery" run --on-failure continue --machines 4 --ranks-per-machine 3 -- "$work/ranks" alltoall 8 1 > "$work/job" 2>&1 < /dev/null
  grep -q ^started "$work/job" || cannot "a job did not start: $(tail -n 1 "$work/job")"
  ((++jobs))
  grep -m 1 ^FAILED "$work/job" && ((++failed))
done
((failed == 0)) || broken "an alltoall that all had entered failed in $failed of $jobs jobs"
held "none failed in $jobs jobs"
