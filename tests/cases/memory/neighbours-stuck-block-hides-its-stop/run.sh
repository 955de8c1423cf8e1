#!/bin/bash
# Bug: A block between two ranks of one machine is stuck in a slow page of one of them, and that rank is stopped. The other's send or receive gets no
#   error for as long as the page takes, though its own memory is sound. It needs root, for userfaultfd.
# Promise: contract.md 4: an error within 5 s. limits.md: a slow page "holds up its own rank".
# Cause: A transfer within a machine didn't end before its slices had, and a stuck lane was left to its slice.
# With CONTROL=1 the two ranks are on two machines, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
machines=$([ -n "${CONTROL:-}" ] && echo 2 || echo 1)
for sender in 0 1; do
  timeout -k 2 30 "$orrery" run --bind none --machines $machines --ranks-per-machine $((2 / machines)) --on-failure continue -- "$work/case" 2000 $sender > "$work/out$sender" 2>&1 &
done
wait
cat "$work"/out?
grep -q 'no userfaultfd' "$work"/out? && lacks "userfaultfd"
hung=$(cat "$work"/out? | grep -c 'timed out')
((hung > 0)) && broken "$hung of 2 operations with a stopped rank had no error after 9 s"
(($(cat "$work"/out? | grep -c 'whole lease') == 2)) || cannot "the block was not stuck"
held "both operations failed in time"
