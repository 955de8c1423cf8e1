#!/bin/bash
# Bug: A thread that blocks signals sends from past the end of a mapped file. It crashes if the process has just one descriptor left, or if a seccomp filter refuses it `pread64`.
# Found by: the developers, by reading.
# Promise: docs/api.md: "A bad buffer gives `bad_buffer`". (A20)
# Cause: The mapping was taken for a userfaultfd's whenever /proc/self/smaps couldn't be read. With CONTROL=1 there is neither a shortage nor a filter.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
modes=${MODES:-descriptors pread}
[ -z "${CONTROL:-}" ] || modes=neither
for mode in $modes; do
  timeout -k 3 30 "$orrery" run --pmix off -- "$work/case" "$mode" < /dev/null
  status=$?
  ((status != 77)) || lacks "seccomp"
  ((status != 135)) || broken "$mode: the library's fault reached the program"
  ((status != 3)) || broken "$mode: a page past the end of a file was not refused"
  ((status != 4)) || broken "$mode: a sound page was refused"
  ((status == 0)) || cannot "$mode: the job ended with $status"
done
held "each such buffer was refused, and no other"
