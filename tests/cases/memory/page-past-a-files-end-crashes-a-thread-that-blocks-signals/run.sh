#!/bin/bash
# Bug: A short buffer reaches past the end of a mapped file. Its send or receive crashes a thread that blocks signals, or runs the handler that the program has installed for SIGBUS after its join.
# Found by: the author of the fix for lazy pages in such a thread, a model.
# Promise: docs/api.md: "A bad buffer gives `bad_buffer`". (A20)
# Cause: Where the kernel's own access failed, the rights of the mapping decided, and such a page has them all. With CONTROL=1 the signals are left alone.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
modes="mask handler"
[ -z "${CONTROL:-}" ] || modes=neither
for mode in $modes; do
  timeout -k 3 30 "$orrery" run --pmix off -- "$work/case" "$mode" < /dev/null
  status=$?
  ((status != 135 && status != 70)) || broken "$mode: the library's fault reached the program"
  ((status != 3)) || broken "$mode: a page past the end of a file was not refused"
  ((status != 4)) || broken "$mode: a sound page of shared memory was refused"
  ((status == 0)) || cannot "$mode: the job ended with $status"
done
held "each such buffer was refused, and no other"
