#!/usr/bin/env bash
# Bug: With a hard limit of 1,024 open files, a job of 102 ranks on a machine never starts, though one of 128 or 192 does. The doctor exits with 0.
# Promise: docs/inspecting.md: "The exit status is 1 if a job would fail, and 0 if there are only warnings." (I5)
# Cause: The agent gives couriers up to half of its descriptors (src/agent/sessions.cpp:240) without leaving what its ranks can't do without, and
#   check_open_files (src/cli/doctor/checks.cpp) counts none. With CONTROL=1 there are 128 ranks, which get no couriers.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
touch "$work/enough"
limited() { (ulimit -n "${FILES:-1024}"; exec timeout 25 "$orrery" "$@"); }
shape=(--ranks-per-machine "$([ -n "${CONTROL:-}" ] && echo 128 || echo "${RANKS:-102}")")
limited doctor "${shape[@]}" > "$work/doctor"; doctor=$?
grep 'open files' "$work/doctor"
limited run "${shape[@]}" -- "$work/ranks" "$work/enough" < /dev/null > "$work/job" 2>&1; job=$?
grep -v '^ready\|^finished' "$work/job" | sort | uniq -c | sort -rn | head -3
ended_by_itself $doctor $job
(((doctor == 0) == (job == 0))) || broken "the doctor exited with $doctor, and the job with $job"
held "the doctor exited with $doctor, and the job with $job"
