#!/usr/bin/env bash
# Bug: A rank's child ends during a Ctrl-Z, and its id passes to a process outside the job. The launcher stops that one, and never resumes it.
# Found by: a review of every signal that the launcher sends, by a model.
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together". Nothing else on the host is the job's to stop.
# Cause: suspend_children (src/launch/children.cpp) lists the children, waits for up to 1 s for their parent to stop, and signals by the list.
#   The case runs in a namespace where it can choose ids. With CONTROL=1 the stranger gets another id.
. "$(dirname "$0")/../../lib.sh"
unshare --net --pid --fork --mount-proc sh -c 'echo 100 > /proc/sys/kernel/ns_last_pid' || lacks "PID namespaces in which ids can be chosen"
native rank.c

# Prints the stranger's state once the launcher has had its patience with the rank.
play() {
  ip link set lo up
  "$orrery" run -- "$work/rank" > "$work/job" 2>&1 < /dev/null &
  local launcher=$! helper
  until helper=$(sed -n 's/^helper //p' "$work/job") && [ "$helper" ]; do sleep 0.05; done
  kill -TSTP $launcher
  sleep 0.3
  kill -KILL "$helper"
  while [ -e "/proc/$helper" ]; do sleep 0.01; done
  until
    [ -n "${CONTROL:-}" ] || echo $((helper - 1)) > /proc/sys/kernel/ns_last_pid
    sleep 60 > /dev/null &
    [ -n "${CONTROL:-}" ] || (($! == helper))
  do sleep 0.01; done
  local stranger=$!
  sleep 2
  awk '$1 == "State:" {print $2}' "/proc/$stranger/status"
  kill -TERM $launcher
  kill -CONT $launcher
  wait $launcher
}
: > "$work/job"
export orrery work
state=$(timeout -s KILL 60 unshare --net --pid --fork --kill-child --mount-proc bash -c "$(declare -f play); play")
[ "$state" ] || cannot "the stranger was not seen: $(tail -n 1 "$work/job")"
[ "$state" != T ] || broken "the launcher stopped a process outside its job"
held "the process outside the job ran on"
