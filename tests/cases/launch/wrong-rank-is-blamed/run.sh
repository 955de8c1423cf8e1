#!/usr/bin/env bash
# Bug: Rank 2 returns 42 from `main`. The barrier of the others fails for that reason, and they return 1. In about half of the runs the launcher
#   names one of those others and exits with 1. Rank 2 and its status are never mentioned.
# Promise: docs/running.md: the exit status is that of "The first rank or agent that failed, which a line on standard error names."
# Cause: The destructor of the job tells the peers before the process ends, so they can exit first. src/launch/machine.cpp:168 blames the first
#   process that it reaps, line 156 ignores all later endings, and the SIGTERM of the stop may kill the culprit on its way out.
# Fix: Order failures by when the rank left or died, which its agent knows, and give a rank that has left already a moment to exit before the
#   verdict. At the least, name every rank that fails by itself. Not tried. With CONTROL=1 the others wait 0.3 s, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
wrong=0
for run in {1..30}; do
  timeout 20 "$orrery" run --machines 2 --ranks-per-machine 2 -- "$work/ranks" ${CONTROL:+patient} 2> "$work/errors"
  status=$?
  ((status == 42)) && grep -q 'rank 2 on machine 1' "$work/errors" && continue
  ((wrong++)) || echo "status $status: $(cat "$work/errors")"
done
((wrong == 0)) || broken "$wrong of 30 runs blamed another rank"
held "all 30 runs named rank 2 and exited with 42"
