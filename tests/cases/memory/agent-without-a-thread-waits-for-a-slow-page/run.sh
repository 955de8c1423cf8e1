#!/bin/bash
# Bug: The user's threads run out after the job has started. Two ranks of a machine then have a slow page read. The agent has a porter for
#   only one of them, waits for the other page itself, and is killed by its ranks.
# Promise: docs/contract.md: "Bad input from one rank or peer fails that party only."
# Cause: Porters were started only when they were needed.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
gcc -shared -fPIC "$here/no_threads.c" -ldl -o "$work/no_threads.so" || cannot "no_threads.c does not compile"
output=$(NO_THREADS=$work/flag LD_PRELOAD=$work/no_threads.so timeout 25 "$orrery" run --machines 2 --ranks-per-machine 2 \
  --on-failure continue -- "$work/case" 2>&1 < /dev/null)
outcome=$(grep '^reads' <<< "$output") || cannot "the job failed: $output"
[ "$outcome" = "reads: none" ] || broken "the agent was lost ($outcome)"
held "both reads succeeded"
