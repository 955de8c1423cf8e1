#!/usr/bin/env bash
# Bug: What is left of exit-after-a-barrier-fails-it-at-the-others. If any rank has died 400 to 800 ms before, even one outside the group,
#   a member that exits after a successful barrier fails that at the others.
# Found by: the independent test of the fixes to collectives and atomics, by a model.
# Kind: false error
# Takes: plain use, without a leave
# Promise: docs/collectives.md, The rules: the others "still finish a barrier, a short reduction or a short allgather that has succeeded
#   there, if they can within 400 ms".
# Cause: Session::take_peer_report (src/rank/session/session_reports.cpp) keeps one grace for the whole endpoint. Any peer's death begins
#   it, and no other can begin until 400 ms after its end.
# Fix: Give each collective its own grace, from the first death among its members. That bounds the delay of its error as well.
# Seen: 10 of 10 runs, and the control in 0 of 3. With CONTROL=1 the outsider leaves before it exits.
# shellcheck source=tests/cases/lib.sh
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
jobs=0 failed=0
while ((jobs < 60 && SECONDS < 17 && failed < 2)); do
  timeout -k 3 20 "$orrery" run --on-failure continue --machines 12 --ranks-per-machine 3 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
  grep -q ^started "$work/job" || cannot "a job did not start: $(tail -n 1 "$work/job")"
  ((++jobs))
  grep -m 5 ^FAILED "$work/job" && ((++failed)) && grep -m 5 ^orrery "$work/job"
done
((failed == 0)) || broken "a barrier that all had entered failed in $failed of $jobs jobs"
held "none failed in $jobs jobs"
