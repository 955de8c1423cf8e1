#!/bin/bash
# Bug: A rank writes a block into a region of another rank of its machine, where one page is slow to come in, and is killed. Its successor writes a word
#   of that region and reads it back. Then the page comes, and the dead rank's bytes replace the word. It needs root, for userfaultfd.
# Promise: contract.md 3: a read sees every completed write. contract.md 4: no write from before a loss takes effect once the two sides have resumed.
# Cause: A stuck lane within a machine was never given up, so its target had no holdup, and `Puller::fence_writes` skips this machine.
# With CONTROL=1 the page comes at once, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
delay=$([ -n "${CONTROL:-}" ] && echo 0 || echo 1500)
for machines in 2 1; do
  timeout -k 2 30 "$orrery" run --bind none --machines $machines --ranks-per-machine $((2 / machines)) --on-failure restart -- "$work/case" $delay > "$work/out" 2>&1
  cat "$work/out"
  grep -q 'no userfaultfd' "$work/out" && lacks "userfaultfd"
  grep -q OVERWRITTEN "$work/out" && broken "on $machines machine(s), a dead rank's write replaced 1 completed write of its successor"
  grep -q ': kept' "$work/out" || cannot "the job did not run to its end"
done
held "the successor's write was kept"
