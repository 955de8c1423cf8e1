#!/usr/bin/env bash
# Bug: A link flaps for 21 s: it is cut for 1.5 s (1.9 s the first time) and up for 0.56 s. The launchers say "machine 1 is gone" or "machine 0 is gone",
#   and under the default policy they kill the job. The agents and ranks ride it out, as POLICY=continue shows. 32 jobs share the link, for their
#   different phases. With RESET=1, two cuts of 1.9 s stop every job, if the launchers' connection is reset during the first.
# Promise: docs/contract.md: "A pause or cut of up to 2 s causes no error, loss or duplicate, if at least 0.5 s lies between cuts" (C23), and C24.
# Cause: src/launch/uplink.cpp, keep_connected: a new dial comes only every 2 s (`dial_patience`), and the kernel repeats its SYN once, after 1 s. The old
#   connection is in TCP's back-off. So the link tries once a second, every gap can be missed, and Link::tick (link.cpp) ends it after 15 s, or
#   3.5 s after a reset. With CONTROL=1 the link is up for 1.2 s between cuts.
. "$(dirname "$0")/../../lib.sh"
hosts 2
native ranks.cpp
jobs=32 cut=1.48 gap=0.56 cuts=10
[ -z "${RESET:-}" ] || cut=1.9 cuts=2
[ -z "${CONTROL:-}" ] || gap=1.2
for ((j = 0; j < jobs; ++j)); do
  for m in 0 1; do
    on $m timeout 90 "$orrery" run --on-failure "${POLICY:-stop}" --machines 2 --machine-index $m --meet "$(address 0):$((7000 + j))" -- "$work/ranks" "$work/enough" > "$work/job-$j-$m" 2>&1 &
    launchers+=($!)
  done
  sleep 0.04
done
for _ in {1..200}; do (($(cat "$work"/job-* | grep -c '^ready') == 2 * jobs)) && break; sleep 0.05; done
sleep 1
on 0 /usr/bin/python3 "$here/flap.py" "$net" $cut $gap $cuts "${RESET:-}" || cannot "the cuts were not within the contract"
sleep 1
touch "$work/enough"
failed=0
for launcher in "${launchers[@]}"; do wait "$launcher" || ((++failed)); done
cat "$work"/job-* | grep -v '^ready' | sort | uniq -c
((failed == 0)) || broken "$((failed / 2)) of $jobs jobs were stopped"
held "all $jobs jobs ended with 0"
