#!/usr/bin/env bash
# Bug: A rank is a wrapper script with job control (`set -m`). After a Ctrl-Z of 1 s, the script wakes before its program, takes "stopped" for
#   the program's end, and goes on. The job ends with 0, and the programs are killed unfinished.
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R3)
# Cause: Machine::suspend_or_resume (src/launch/machine.cpp) continues parents before their children, so a parent that waits with WUNTRACED sees
#   a stopped child. With CONTROL=1 there is no Ctrl-Z.
. "$(dirname "$0")/../../lib.sh"
native ../../common/wrapped-reductions/ranks.cpp
printf '#!/bin/bash\nset -m\n%s %s &\nwait\n' "$work/ranks" "$work/enough" > "$work/wrapper"
chmod +x "$work/wrapper"
"$orrery" run --ranks-per-machine 2 -- "$work/wrapper" < /dev/null > "$work/job" 2>&1 &
launcher=$!
for _ in {1..200}; do [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = 2 ] && break; sleep 0.05; done
[ -n "${CONTROL:-}" ] || kill -TSTP $launcher || cannot "the job did not start"
sleep 1
[ -n "${CONTROL:-}" ] || kill -CONT $launcher
sleep 2
touch "$work/enough"
wait $launcher
status=$?
grep -v '^ready' "$work/job"
finished=$(grep -c '^finished' "$work/job")
((finished == 2 && status == 0)) || broken "$finished of 2 programs finished, and the job ended with $status"
held "both programs finished"
