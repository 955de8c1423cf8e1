#!/bin/bash
# Bug: A write is stuck in a slow page of its target, and fails because that rank is stopped. The rank runs again, the origin is told that it is
#   back and goes on, and only then the failed write lands. It needs root, for userfaultfd.
# Promise: contract.md 4: no unacknowledged write or atomic from before a lasting silence takes effect once the two sides have resumed.
# Cause: A return was announced without regard to copies that the agent had left behind.
# Fix: See journal/bugs/memory/stuck-write-lands-after-its-target-is-back.md.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
# The control thread copies the short write, and a lane the long one.
for length in 8 500000; do
  timeout -k 2 40 "$orrery" run --bind none --machines 2 --ranks-per-machine 1 --on-failure continue -- "$work/case" $length > "$work/out" 2>&1
  cat "$work/out"
  grep -q 'no userfaultfd' "$work/out" && lacks "userfaultfd"
  came=$(sed -n 's/.*the page came at //p' "$work/out")
  back=$(sed -n 's/.*the target was back at //p' "$work/out")
  grep -q 'ended with peer_stopped' "$work/out" && [ -n "$came" ] || cannot "the write of $length B was not stuck through a stop"
  [ -n "$back" ] || broken "after a stuck write of $length B, its target was never reported back"
  ((back >= came)) || broken "a failed write of $length B landed $((came - back)) ms after its target was reported back"
done
held "the target was back only once the failed writes had landed"
