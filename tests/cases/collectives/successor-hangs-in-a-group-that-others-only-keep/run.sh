#!/bin/bash
# Bug: A rank dies between two collectives. The others learn of it from their events, keep the old group, and recover in a fresh context, as the
#   documents say. The successor starts its program from the top, with a barrier in the old context. That never fails, so all wait for ever.
# Promise: docs/api.md: "Once a member has been lost ... the group's collectives fail for good with `group_broken`", and "A member that comes to
#   the context later fails too, however late it has returned or started."
# Cause: A loss closed the context only at the group's next collective or in its destructor, so the survivors' agents answered the
#   successor's `try_context` with "open". With CONTROL=1 the survivors first try the old group once more.
. "$(dirname "$0")/../../lib.sh"
native kept.cpp
for file in "" "$work/failed"; do
  timeout 15 "$orrery" run --machines 3 --ranks-per-machine 1 --on-failure restart -- "$work/kept" ${file:+"$file"} > "$work/log" 2>&1 < /dev/null
  cat "$work/log"
  [ "$(grep -c "rank 2 enters context 1" "$work/log")" = 2 ] || cannot "rank 2 was not restarted"
  [ "$(grep -c "leaves context 2: success" "$work/log")" = 3 ] || broken "the successor still waited after 14 s in a context whose member had been lost"
done
held "the successor's barrier failed, and all met in the fresh context"
