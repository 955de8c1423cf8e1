#!/usr/bin/env bash
# Bug: A team on 90 real machines has finished, and machine 0 is killed amid its rank's last work, which is never done. Some launchers say so and exit with 1.
#   Others say nothing, and exit with 0.
# Found by: the independent test of the operator's tools, by a model.
# Promise: docs/recovery.md: "The loss of such a rank's machine gives the status 1." docs/running.md: "The launchers of real machines all give the whole
#   job's status".
# Cause: src/core/membership/termination.cpp: `at_last_work_` comes only from that machine's own heartbeats, and nobody passes it on. In a large job only its
#   neighbours and those that have business with it get any. The hub, which would have told the rest, is gone with machine 0.
#   With CONTROL=1 it is machine 1 that is killed.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
machines=90 victim=0
[ -z "${CONTROL:-}" ] || victim=1
hosts $machines
await() {
  for _ in {1..300}; do grep -qs "$2" "$work/log-$1" && return; sleep 0.1; done
  cannot "machine $1 never said '$2'"
}
for ((m = 0; m < machines; ++m)); do
  on $m timeout 70 "$orrery" run --on-failure recover --machines $machines --machine-index $m --meet "$(address 0):7000" -- "$work/ranks" "$work/end" \
    "$work/begin" > "$work/log-$m" 2>&1 &
  launcher[m]=$!
done
for m in "${!launcher[@]}"; do await $m '^started'; done
sleep 1
touch "$work/begin"
for m in "${!launcher[@]}"; do await $m '^the team has finished'; done
sleep 2
{ kill -KILL $(processes_on $victim); wait "${launcher[victim]}"; } 2> /dev/null
unset "launcher[victim]"
sleep 1
touch "$work/end"
for each in "${launcher[@]}"; do wait "$each"; statuses+=($?); done
cat "$work"/log-* | grep '^orrery\|^the' | sort | uniq -c
ended_by_itself "${statuses[@]}"
zeros=$(printf '%s\n' "${statuses[@]}" | grep -cx 0)
((zeros == 0)) || broken "a rank's last work was lost with its machine, and $zeros of ${#statuses[@]} launchers exited with 0"
held "none of ${#statuses[@]} launchers exited with 0"
