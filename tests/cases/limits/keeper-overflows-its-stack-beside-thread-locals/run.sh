#!/bin/bash
# Bug: A program with a little under 256 KB of thread-local variables crashes with SIGSEGV as it joins. With fewer or more, it works.
# Promise: docs/from-mpi.md, "Errors are returned, and nothing aborts." No document limits a program's thread-local variables.
# Cause: The keeper and the couriers get stacks of 256 KB, out of which the C library takes the program's thread-local variables. A larger
#   stack is tried only if they don't fit at all (src/rank/session/quiet_thread.cpp:13-15), and not if they leave only a page or so.
# Fix: Use the default stack, which costs only address space, or add the size of the thread-local storage. The first was tried, and the
#   case then passes.
. "$(dirname "$0")/../../lib.sh"
crashed=
# A larger fixed stack only moves the crash, so the sizes just below other round ones are tried too.
for kilobytes in 64 {240..256} {496..512} {1008..1024} {2032..2048} {4080..4096}; do
  native workspace.c -DBYTES=$((kilobytes * 1024))
  timeout 20 "$orrery" run --machines 1 --ranks-per-machine 1 -- "$work/workspace" > "$work/out" 2>&1 && continue
  grep -q SIGSEGV "$work/out" || cannot "$(cat "$work/out")"
  crashed+=" $kilobytes"
done
[ -z "$crashed" ] || broken "the rank crashed with this many KB of thread-local variables:$crashed"
held "all 86 sizes worked"
