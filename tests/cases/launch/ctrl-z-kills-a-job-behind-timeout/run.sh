#!/usr/bin/env bash
# Bug: A rank is a wrapper script that starts its program under `timeout`, which makes a process group of its own. Ctrl-Z stops the script and the
#   agent, but not the program. That takes its agent for frozen and kills it after 3.5 s, and the job ends with 137 or 1.
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R3)
# Cause: src/launch/machine_stop.cpp, RankProcess::signal, reaches only the first process's group, while suspend_or_resume (machine.cpp) stops the
#   agent anyway. With CONTROL=1 the script uses `timeout --foreground`, which stays in the group.
. "$(dirname "$0")/../../lib.sh"
native ../../common/reductions/ranks.cpp
printf '#!/bin/sh\ntimeout %s 60 %s %s\nexit $?\n' "${CONTROL:+--foreground}" "$work/ranks" "$work/enough" > "$work/wrapper"
chmod +x "$work/wrapper"
"$orrery" run --ranks-per-machine 2 -- "$work/wrapper" > "$work/job" 2>&1 &
launcher=$!
for _ in {1..200}; do [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = 2 ] && break; sleep 0.05; done
kill -TSTP $launcher || cannot "the job did not start"
sleep 1
stopped=$(ps -o stat= -p "$(sed -n 's/^ready //p' "$work/job" | xargs)" | grep -c '^T')
sleep 5
kill -CONT $launcher
sleep 1
touch "$work/enough"
wait $launcher
status=$?
grep -v '^ready' "$work/job"
((status == 0)) || broken "$stopped of 2 programs were suspended, and the job ended with $status"
held "$stopped of 2 programs were suspended, and the job ended with 0"
