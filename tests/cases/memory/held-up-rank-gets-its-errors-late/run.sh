#!/bin/bash
# Bug: A page of a rank takes 10 s to come in, and a peer dies meanwhile. A receive from that peer ends only with the page if its own buffer
#   is stuck, if that peer's write is, or if it was posted behind a receive that needs a copy.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds."
# Cause: What depends on a stuck copy waits for it, and commands are taken in order. In the control the page is quick.
# Fix: See journal/bugs/memory/held-up-rank-gets-its-errors-late.md.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
