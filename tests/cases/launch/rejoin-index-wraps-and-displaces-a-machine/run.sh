#!/bin/bash
# Bug: `orrery run --rejoin ... --machine-index 65537` is given for a job of two machines. It starts as machine 1, and the live machine 1 is shut out.
# Promise: docs/running.md: the status 2 for "A bad option or setting". An index that the job lacks is otherwise refused with "the job has no machine".
# Cause: src/launch/job_plan.cpp:38 sets no upper bound under --rejoin, and line 89 casts the index to 16 bits.
# Fix: Refuse an index from wire::machine_limit up at line 38. Not tried. With CONTROL=1 the index is 65535, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 3
index=$([ -n "${CONTROL:-}" ] && echo 65535 || echo 65537)
for m in 0 1; do
  on $m timeout 40 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --listen "$(address $m):7100" --on-failure continue \
    -- "$work/ranks" >> "$work/job" 2>&1 < /dev/null &
done
started() { [ "$(grep -c ^joined "$work/job" 2> /dev/null)" = 2 ]; }
for _ in {1..200}; do started && break; sleep 0.05; done
started || cannot "the job did not start: $(cat "$work/job")"
on 2 timeout 6 "$orrery" run --machine-index $index --rejoin "$(address 0):7100" --on-failure continue -- "$work/ranks" > "$work/third" 2>&1 < /dev/null
status=$?
echo "the third launcher ended with $status: $(cat "$work/third")"
cat "$work/job"
grep -q -e ^joined -e ^event "$work/third" || grep -q "^event" "$work/job" && broken "--machine-index $index took the place of the live machine 1"
# The control's index fits in 16 bits, so it may be the job that refuses it, with 1.
((status == 2 || (status == 1 && index == 65535))) || broken "the launcher with --machine-index $index ended with $status, not with 2"
held "--machine-index $index was refused"
