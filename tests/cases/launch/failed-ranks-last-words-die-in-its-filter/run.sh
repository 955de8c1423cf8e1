#!/usr/bin/env bash
# Bug: A wrapper puts a time stamp on each line of a rank's output. The rank prints why it fails, and exits with 3. That line never arrives, and nothing
#   says that output was cut off. With a plain `sed` or `tee` it is lost in one to three runs of ten.
# Promise: CHANGELOG.md: "Output that a rank sends through a filter is no longer cut off at the job's end." docs/running.md says so only of a rank that ends well. (R2)
# Cause: The failed rank's group is signalled at once: with SIGTERM under `stop` (Machine::ask_to_end), and else with SIGKILL (reap, in children.cpp).
#   With CONTROL=1 the rank exits with 0.
. "$(dirname "$0")/../../lib.sh"
cat > "$work/rank" << 'END'
exec > >(sleep 0.1; while read -r line; do printf '%(%T)T %s\n' -1 "$line"; done) 2>&1
seq 20
echo "the reason"
exit "$1"
END
lost=0
for policy in stop continue 'restart --restarts-per-minute 1'; do
  for _ in 1 2 3; do
    timeout 20 "$orrery" run --pmix off --on-failure $policy -- bash "$work/rank" "$([ -n "${CONTROL:-}" ] && echo 0 || echo 3)" > "$work/job" 2>&1
    (($(grep -c 'the reason' "$work/job") == 1 + $(grep -c 'restarting it' "$work/job"))) || ((++lost))
  done
done
((lost == 0)) || broken "the rank's last line was lost in $lost of 9 runs"
held "the rank's last line arrived in all 9 runs"
