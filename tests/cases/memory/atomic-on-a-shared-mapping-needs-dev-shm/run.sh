#!/usr/bin/env bash
# Bug: Where /dev/shm is read-only, as in some containers, every atomic on a MAP_SHARED mapping fails with `bad_buffer`, though the
#   mapping has all rights and the host has one agent. That worked before agents locked words, and the launcher does without /dev/shm.
# Found by: the independent test of the fixes to collectives and atomics, by a model.
# Kind: false error
# Takes: an unusual setting (no file can be made in /dev/shm)
# Promise: docs/api.md, Memory: any memory works for everything (A19).
# Cause: WordLocks::with_lock_of_file (src/agent/word_locks.cpp) gives `failed` if it can't make its file, and that is reported as a bad buffer.
# Fix: Fall back on a lock that needs no writable folder, or on another folder as the launcher does. If there is none, name the true cause.
# Seen: 10 of 10 runs, and the control in 0 of 3. With CONTROL=1 the folder is writable.
# shellcheck source=tests/cases/lib.sh
. "$(dirname "$0")/../../lib.sh"
native case.cpp
mode=ro
[ -z "${CONTROL:-}" ] || mode=rw
timeout -k 3 15 unshare --mount sh -c 'mount -t tmpfs -o "$0" none /dev/shm && exec "$@"' $mode \
  "$orrery" run --machines 1 --ranks-per-machine 1 -- "$work/case" > "$work/out" 2>&1 < /dev/null
outcome=$(grep '^outcome: ' "$work/out") || cannot "the job did not run: $(tail -n 1 "$work/out")"
[ "$outcome" = "outcome: added" ] || broken "${outcome#outcome: }"
held "the atomic succeeded"
