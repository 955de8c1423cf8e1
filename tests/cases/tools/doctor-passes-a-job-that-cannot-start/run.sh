#!/usr/bin/env bash
# Bug: With a hard limit of 256 open files, `orrery doctor --ranks-per-machine 128` gives only warnings and exits with 0. That job can never start.
# Promise: docs/inspecting.md: "The exit status is 1 if a job would fail, and 0 if there are only warnings." (I5)
# Cause: src/cli/doctor/checks.cpp, check_open_files: any shortfall is a warning, even below what the launcher and the agent need to start the ranks.
#   With CONTROL=1 the limit is 4,096.
. "$(dirname "$0")/../../lib.sh"
native ../../common/reductions/ranks.cpp
touch "$work/enough"
limited() { (ulimit -n "$([ -n "${CONTROL:-}" ] && echo 4096 || echo "${FILES:-256}")"; exec timeout 25 "$orrery" "$@"); }
shape=(--ranks-per-machine "${RANKS:-128}")
limited doctor "${shape[@]}" > "$work/doctor"; doctor=$?
grep 'open files' "$work/doctor"
limited run "${shape[@]}" -- "$work/ranks" "$work/enough" > "$work/job" 2>&1; job=$?
grep -v '^ready' "$work/job" | sort | uniq -c | sort -rn | head -3
ended_by_itself $doctor $job
(((doctor == 0) == (job == 0))) || broken "the doctor exited with $doctor, and the job with $job"
held "the doctor exited with $doctor, and the job with $job"
