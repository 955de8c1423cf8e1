#!/usr/bin/env bash
# Bug: What is left of exit-after-a-barrier-fails-it-at-the-others. An allreduce of 16 KB between machines counts as short. If its members
#   exit as soon as it has succeeded there, it fails at some that are not the leaders of their machines.
# Found by: the independent test of the fixes to collectives and atomics, by a model.
# Kind: false error
# Takes: plain use, without a leave
# Promise: docs/collectives.md, The rules: the others "still finish a barrier, a short reduction or a short allgather that has succeeded
#   there, if they can within 400 ms".
# Cause: By the code: the leader's answer is staged, so the member's step ends only with the send of its receipt. The leader can read that
#   and exit first. Stager::take_offer (src/core/collective/stager.cpp) then passes on the receipt's failure, though it has all the bytes.
# Fix: Let a block that has been copied intact count, whatever becomes of its receipt.
# Seen: 10 of 10 runs, and the control in 0 of 3. With CONTROL=1 the values take 4 KB, and are not staged.
# shellcheck source=tests/cases/lib.sh
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
jobs=0 failed=0
while ((jobs < 60 && SECONDS < 17 && failed < 2)); do
  timeout -k 3 20 "$orrery" run --on-failure continue --machines 4 --ranks-per-machine 4 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
  grep -q ^started "$work/job" || cannot "a job did not start: $(tail -n 1 "$work/job")"
  ((++jobs))
  grep -m 1 ^FAILED "$work/job" && ((++failed))
done
((failed == 0)) || broken "an allreduce that all had entered failed in $failed of $jobs jobs"
held "none failed in $jobs jobs"
