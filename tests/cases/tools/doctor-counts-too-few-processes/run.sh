#!/usr/bin/env bash
# Bug: An ordinary user with no other process sets `ulimit -u` to a tenth more than `orrery doctor` says that the job needs. The doctor exits with 0, and the
#   job fails with "cannot start a thread".
# Promise: docs/inspecting.md: "The exit status is 1 if a job would fail, and 0 if there are only warnings." (I5)
# Cause: check_tasks in src/cli/doctor/checks.cpp counts too few threads, and `needs_trial` ignores this limit. With CONTROL=1 the limit is twice the need.
. "$(dirname "$0")/../../lib.sh"
needs_another_user
native ../../common/ring-with-status/ranks.cpp
chmod 755 "$work"
user=$((60000 + $$ % 5000))
shape="--machines 4 --ranks-per-machine 8"
limited() { (ulimit -u "$limit"; exec setpriv --reuid $user --regid $user --clear-groups "$orrery" "$@"); }
limit=4000
needed=$(limited doctor $shape | sed -n 's/.*the job needs about //p')
[ -n "$needed" ] || cannot "another user can't run the doctor"
limit=$((needed * 11 / 10)); [ -z "${CONTROL:-}" ] || limit=$((needed * 2))
limited doctor $shape > "$work/doctor"; doctor=$?
limited run $shape -- "$work/ranks" 0 > "$work/job" 2>&1; job=$?
tail -n 2 "$work/job"
((doctor != 0 || job == 0)) || broken "the doctor asked for $needed and passed a limit of $limit, and the job exited with $job"
held "under a limit of $limit the doctor exited with $doctor, and the job with $job"
