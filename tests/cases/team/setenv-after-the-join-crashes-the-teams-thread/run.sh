#!/usr/bin/env bash
# Bug: A program with a single thread calls `setenv` right after `Team::join`. Now and then a rank dies of SIGSEGV on the thread orrery-team, amid `environ`. The same
#   window opens again for every generation, at a time that the program can't know. The program sets 300 variables, to make it likely in a small job.
# Found by: the independent test of the operator's tools, by a model.
# Kind: crash
# Takes: plain use
# Promise: include/orrery/orrery.hpp: "Every call is thread-safe"; the library's threads must not break the host program (CHANGELOG.md, "The host program"). No page
#   forbids `setenv` after the join.
# Cause: The team's thread calls Endpoint::open for each generation (JobHost::next_address), which reads the placement and the settings with `getenv` and from
#   `environ`. `setenv` frees the old array meanwhile. The case program-that-drops-the-secret-loses-its-checkpoint has the same cause.
#   With CONTROL=1 the program sets its variables before the join.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
for ((run = 1; run <= 300 && SECONDS < 25; ++run)); do
  timeout 15 "$orrery" run --machines 3 --ranks-per-machine 2 -- "$work/ranks" > "$work/log" 2>&1 < /dev/null && continue
  cat "$work/log"
  grep -q 'SIGSEGV in the thread orrery' "$work/log" || cannot "job $run failed in another way"
  broken "a thread of the library crashed in job $run"
done
held "$((run - 1)) jobs ended well"
