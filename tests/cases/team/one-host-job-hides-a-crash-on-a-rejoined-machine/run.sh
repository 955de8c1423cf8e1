#!/usr/bin/env bash
# Bug: A job on one host has lost a machine, which was brought back with --rejoin. The team finishes, and that machine's rank then crashes with SIGSEGV amid
#   its last work. The job's launcher prints "a rank failed with status 139", and exits with 0.
# Found by: the independent test of the operator's tools, by a model.
# Promise: docs/recovery.md: "The job exits with 0 if the team has finished and no rank fails after hearing that." docs/running.md: 0 means "Every rank's
#   last run ended with 0".
# Cause: src/launch/coordinator.cpp: `Coordinator::status` skips every machine's status over 128 once the team has finished, taking it for the death of that
#   machine's own process. But the machines also exit with the status that their agents have heard from the rejoined one, of which the hub knows nothing.
#   With CONTROL=1 it is the rank of machine 1, which has not rejoined, that crashes.
. "$(dirname "$0")/../../lib.sh"
native ../../common/last-work/ranks.cpp
ORRERY_SECRET=$(head -c 16 /dev/urandom | base64)
export ORRERY_SECRET
await() {
  for _ in {1..1000}; do grep -qs "$2" "$work/$1" && return; sleep 0.02; done
  cannot "the $1 never said '$2'"
}
process_of() { sed -n "s/^orrery: rank $2 is process //p" "$work/$1"; }
timeout 60 "$orrery" run -v --on-failure recover --machines 3 -- "$work/ranks" "$work" > "$work/job" 2>&1 &
job=$!
await job '^confirmed with 3'
kill -KILL "$(awk '/^PPid/ { print $2 }' "/proc/$(process_of job 2)/status")"
await job '^confirmed with 2'
timeout 60 "$orrery" run -v --on-failure recover --machine-index 2 --rejoin "$(sed -n 's/.*agent of machine 1 is process .* at //p' "$work/job")" \
  -- "$work/ranks" "$work" > "$work/successor" 2>&1 &
successor=$!
await successor '^confirmed with 3'
touch "$work/finish"
await successor '^the team has finished'
sleep 1
if [ -z "${CONTROL:-}" ]; then kill -SEGV "$(process_of successor 2)"; else kill -SEGV "$(process_of job 1)"; fi
sleep 1
touch "$work/end"
for launcher in $job $successor; do wait $launcher; statuses+=($?); done
grep -hv 'is process\|^confirmed' "$work/job" "$work/successor"
[[ " ${statuses[*]} " != *" 124 "* ]] || cannot "a launcher hung"
[ "${statuses[*]}" = "139 139" ] || broken "a rank crashed after the finish, and the job and the rejoined machine exited with ${statuses[*]}"
held "both launchers exited with 139"
