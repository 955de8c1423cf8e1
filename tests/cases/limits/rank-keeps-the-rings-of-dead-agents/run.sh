#!/usr/bin/env bash
# Bug: Each time that its agent is replaced, a rank keeps the old agent's rings mapped and resident: 2 MB more for each endpoint, until that is closed.
#   The default of --restarts-per-minute allows 20 replacements a minute for ever, which is 2.4 GB an hour for each rank of that machine.
# Promise: docs/memory.md: what Orrery keeps is bounded by settings, with the one exception of groups. (M11)
# Cause: A session kept every attachment, since threads may still poll an old channel without the lock. With CONTROL=1 no agent is killed.
. "$(dirname "$0")/../../lib.sh"
native survivor.cpp
# The C library reserves 64 MB for a thread at its first allocation, which may come in any round.
export MALLOC_ARENA_MAX=1
read -r first last growth < <(timeout 60 "$orrery" run --on-failure continue -- "$work/survivor" 2> "$work/errors" < /dev/null)
[ "${growth:-}" ] || cannot "the rank did not finish: $(tail -1 "$work/errors")"
((last - first < 4096)) || broken "after 15 new agents the rank holds $((last / 1024)) MB of shared memory, up from $((first / 1024))"
((growth < 4096)) || broken "after 15 new agents the rank has $((growth / 1024)) MB more of address space"
held "its shared memory went from $first to $last KB"
