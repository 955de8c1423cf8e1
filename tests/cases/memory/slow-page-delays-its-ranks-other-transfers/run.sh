#!/bin/bash
# Bug: A peer reads a page of a rank that takes 2 s to come in. A message to that rank, whose buffer is elsewhere, takes as long: one of
#   12 KB that the agent fetches. An eager one goes through the rank's ring, as the real job shows with 8 B.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms". Only its own pages add to that.
# Cause: A stuck copy holds up all of its rank's memory. In the control the page is quick.
# Fix: See journal/bugs/memory/slow-page-delays-its-ranks-other-transfers.md.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"

native unattended.cpp
[ -n "${CONTROL:-}" ] && delay=0 || delay=2
timeout -k 2 40 "$orrery" run --machines 3 -- "$work/unattended" $delay > "$work/out" 2>&1 < /dev/null
read -r _ took < <(grep '^took' "$work/out") || cannot "the job failed: $(cat "$work/out")"
figures="a message of 8 B took $took ms, and in the simulation ${verdict#*: }"
[ "$took" -le 50 ] || broken "$figures"
${verdict%%:*} "$figures"
