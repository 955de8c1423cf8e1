#!/usr/bin/env bash
# Bug: An ordinary user has a soft `ulimit -u` below what the job needs, and a higher hard one. `orrery doctor` says "ok processes" and exits with 0, and the
#   job fails with "cannot start a thread".
# Promise: docs/inspecting.md: "The exit status is 1 if a job would fail, and 0 if there are only warnings." (I5)
# Cause: src/cli/doctor/probes.cpp reads the hard RLIMIT_NPROC, but nothing raises the soft one, as is done for open files. With CONTROL=1 both are low.
. "$(dirname "$0")/../../lib.sh"
needs_another_user
native ../../common/ring-with-status/ranks.cpp
chmod 755 "$work"
user=$((60000 + $$ % 5000))
limited() { (ulimit "$([ -n "${CONTROL:-}" ] && echo -u || echo -Su)" 40; exec setpriv --reuid $user --regid $user --clear-groups "$orrery" "$@"); }
limited --version > /dev/null || cannot "another user can't run the checkout"
limited doctor --ranks-per-machine 32 > "$work/doctor"; doctor=$?
grep ' processes ' "$work/doctor"
limited run --ranks-per-machine 32 -- "$work/ranks" 0 > "$work/job" 2>&1; job=$?
tail -2 "$work/job"
(((doctor == 0) == (job == 0))) || broken "the doctor exited with $doctor, and the job with $job"
(ulimit -u 20; exec "$orrery" doctor --ranks-per-machine 32) | grep " processes " > "$work/root"
! (ulimit -u 1; exec timeout 5 true) 2> /dev/null || grep -q "^ *ok" "$work/root" || broken "root was held to a limit that does not bind it"
held "the doctor exited with $doctor, and the job with $job"
