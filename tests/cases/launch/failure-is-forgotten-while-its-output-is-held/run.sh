#!/usr/bin/env bash
# Bug: Under `continue` or `restart`, a wrapper has started a helper in the background. Its rank fails with 3, and 0.5 s later another rank aborts with 7.
#   The launcher exits with 7, and no line says that the first rank has failed.
# Promise: docs/running.md: the status is that of "the first rank or agent that failed, which a line on standard error names." (R5)
# Cause: The failure stays `unsettled` for the 2 s of its filter's last words. If a stop comes meanwhile, Machine::on_rank_ending notes it only under `stop`.
#   With CONTROL=1 there is no helper.
. "$(dirname "$0")/../../lib.sh"
mpicc.openmpi "$here/ranks.c" -o "$work/ranks" || cannot "ranks.c does not compile"
helper="sleep 100 &"; [ -z "${CONTROL:-}" ] || helper=
for policy in continue restart; do
  timeout 30 "$orrery" run --machines 2 --on-failure $policy -- sh -c "$helper exec $work/ranks" > "$work/job" 2>&1 < /dev/null
  outcome+=("$? $(grep -c 'rank 1 .*exited with status 3' "$work/job")")
done
[ "${outcome[*]}" = "3 1 3 1" ] || broken "status and lines that name rank 1's failure: ${outcome[0]} under continue, ${outcome[1]} under restart"
held "both jobs named rank 1, and exited with 3"
