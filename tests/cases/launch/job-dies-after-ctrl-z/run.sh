#!/usr/bin/env bash
# Bug: A user suspends a job of several simulated machines with Ctrl-Z, and resumes it more than 3.5 s later. Every machine at once takes the
#   others for unreachable, operations fail, and the job ends with 1. Nothing was lost or cut, and a job of one machine survives the same.
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together." src/launch/machine.cpp:105 says why: "or it would take its stopped
#   ranks for dead".
# Cause: src/launch/machine.cpp:104-108 only sends SIGSTOP and SIGCONT. The agents' leases on each other run on through the pause, and have
#   all expired when they wake.
# Fix: On one host, tell the agents through their owner socket how long the whole job was suspended, so that they leave that time out. Not
#   tried. With CONTROL=1 the job has one machine, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native ../../common/reductions/ranks.cpp
shape=(--machines 2 --ranks-per-machine 2)
[ -z "${CONTROL:-}" ] || shape=(--ranks-per-machine 4)

"$orrery" run "${shape[@]}" -- "$work/ranks" "$work/enough" > "$work/job" 2>&1 &
launcher=$!
for _ in {1..200}; do [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = 4 ] && break; sleep 0.05; done
kill -TSTP $launcher || cannot "the job did not start"
sleep 6
stopped=$(ps -o stat= -p "$(sed -n 's/^ready //p' "$work/job" | xargs)" | grep -c '^T')
kill -CONT $launcher
sleep 2
touch "$work/enough"
timeout 20 tail --pid=$launcher -f /dev/null || broken "the job hangs after a suspension of 6 s"
wait $launcher
status=$?
grep -v '^ready' "$work/job"
((status == 0)) || broken "the job ended with $status after a suspension of 6 s"
((stopped == 4)) || broken "only $stopped of 4 ranks were suspended"
held "all 4 ranks were suspended, and the job ended with 0"
