#!/bin/bash
# Bug: A rank receives or sends a block in memory of which one page takes 3 s to come in. Blocks between other ranks of the same machines wait too: for a
#   second between two machines, and until the page has come within one. No operation fails. It needs root, for userfaultfd.
# Promise: contract.md 5: a transfer between live peers finishes within twice its wire time plus 50 ms.
# Cause: Ranks share the lanes and their windows, and a slice waits for those in front of it.
# Fix: See journal/bugs/memory/blocks-wait-behind-a-slow-page.md. With CONTROL=1 the page comes at once, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
delay=$([ -n "${CONTROL:-}" ] && echo 0 || echo 3)
for layout in "2 0" "1 0" "2 2" "1 2"; do
  read -r machines slow_rank <<< "$layout"
  timeout -k 2 60 "$orrery" run --bind none --machines $machines --ranks-per-machine $((4 / machines)) --on-failure continue -- "$work/case" $delay $slow_rank > "$work/out" 2>&1
  cat "$work/out"
  grep -q 'no userfaultfd' "$work/out" && lacks "userfaultfd"
  grep -q FAILED "$work/out" && broken "beside another rank's slow page, $(grep FAILED "$work/out" | head -1)"
  worst=$(sed -n 's/.*worst round trip took \([0-9]*\) ms/\1/p' "$work/out")
  [ -n "$worst" ] || cannot "the job did not run to its end"
  ((worst > 700)) && late="on $machines machines, 4 MB between bystanders took $worst ms"
done
[ -z "${late:-}" ] || broken "beside another rank's slow page $late"
held "the bystanders' blocks were not held up"
