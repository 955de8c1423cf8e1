#!/bin/bash
# Bug: A receive buffer of up to 8 KB whose page userfaultfd has yet to bring in is refused with bad_buffer, though it is mapped with every right. It needs root.
# Promise: api.md: "Any memory works for everything". limits.md: a page that is slow to come in only holds up its rank.
# Cause: The probe in src/rank/memory/page_check.cpp is a futex call, whose fault the kernel won't let wait for userfaultfd. With CONTROL=1 the pages are touched first.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout -k 2 20 "$orrery" run --bind none --machines 1 --ranks-per-machine 1 -- "$work/case" > "$work/out" 2>&1
cat "$work/out"
grep -q 'no userfaultfd' "$work/out" && lacks "userfaultfd"
refused=$(grep -c 'not mapped with the rights' "$work/out")
((refused > 0)) && broken "$refused of 2 sound buffers were refused"
(($(grep -c success "$work/out") == 2)) || cannot "the job did not run to its end"
held "both buffers were accepted"
