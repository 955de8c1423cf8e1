#!/usr/bin/env bash
# Bug: None was released. This guards the copies that are overtaken, in several ranks at once, with real threads.
# Promise: 1, 2 and 3: exact bytes, their order, buffers that are left alone, fresh reads, and atomics that lose no update.
# Cause: The agent's threads, the progress thread and the couriers all touch a rank's pages without a lock, and any of them may be stuck there.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
# The pages of only a file in memory can be evicted like this.
counters=$(mktemp -d -p /dev/shm) || lacks "/dev/shm"
trap 'rm -rf "$counters"; clean_up' EXIT
for machines in 1 2; do
  timeout -k 5 100 "$orrery" run --machines $machines --ranks-per-machine $((4 / machines)) -- "$work/ranks" "$counters/$machines-" < /dev/null > "$work/log" 2>&1
  grep -q '^unexpected: no userfaultfd' "$work/log" && lacks "minor faults in userfaultfd"
  grep -q '^finished' "$work/log" || broken "on $machines machines: $(head -3 "$work/log")"
done
held "every answer was right"
