#!/bin/bash
# Bug: The user's threads run out after the job has started. Three or more ranks of a machine then have a slow page read, and a read of another
#   rank's resident memory waits for those pages.
# Found by: the developers, who had listed it as a limit.
# Promise: docs/limits.md, Slow memory: a slow page "holds up its own rank".
# Cause: ControlThreads::reserve is three, and the last thread never begins a copy. With CONTROL=1 no thread is refused.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
gcc -shared -fPIC "$here/../agent-without-a-thread-waits-for-a-slow-page/no_threads.c" -ldl -o "$work/no_threads.so" ||
  cannot "no_threads.c does not compile"
NO_THREADS=$work/flag LD_PRELOAD=$work/no_threads.so timeout -k 2 60 "$orrery" run --ranks-per-machine 12 -- "$work/case" > "$work/out" 2>&1 < /dev/null
read -r _ outcome < <(grep '^outcome' "$work/out") || cannot "the job failed: $(cat "$work/out")"
[ "$outcome" = none ] || broken "a read of resident memory gave $outcome"
held "resident memory could be read"
