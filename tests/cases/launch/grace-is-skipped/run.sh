#!/usr/bin/env bash
# Bug: A program saves a checkpoint when it gets SIGTERM, which takes 0.5 s, and runs with `--grace 5`. It is killed at once, and the
#   checkpoint is lost, in two everyday cases. First, if a wrapper script starts it without `exec`. Second, if one SIGTERM goes to
#   every process of the job, which is how systemd stops a unit and how Slurm ends a job at its time limit.
# Promise: docs/running.md: "INT, TERM, HUP and QUIT go to every rank, and those still there after `--grace` seconds (3), or at a second signal,
#   are killed." src/launch/machine.cpp:239 means to reach "a program behind a wrapper script".
# Cause: The wrapper dies of the signal, and src/launch/children.cpp:62 then sends SIGKILL to its whole group. In the second case a machine gets
#   its own signal and the copies that `orrery` and `orrery-job` pass down, and src/launch/machine.cpp:111 takes a copy for a second signal.
# Fix: While stopping, wait for a rank's whole process group until the grace is over. Count second signals in `orrery` alone, and let agents
#   ignore the signals that end a job. Not tried. The first run below is the control.
. "$(dirname "$0")/../../lib.sh"
hosts 1
cat > "$work/app" << 'END'
trap 'trap "" TERM; sleep 0.5; echo saved; exit' TERM
sleep 30 &
echo ready
wait
END

# saves TARGET COMMAND...: how many of two ranks saved their checkpoint.
saves() {
  local target=$1; shift
  : > "$work/job"
  nsenter --net="/run/netns/$net-0" "$orrery" run --machines 2 --pmix off --grace 5 -- "$@" >> "$work/job" 2> /dev/null &
  local launcher=$!
  for _ in {1..200}; do [ "$(grep -c ready "$work/job")" = 2 ] && break; sleep 0.05; done
  if [ "$target" = launcher ]; then
    kill -TERM $launcher
  else
    for process in $(processes_on 0); do kill -TERM "$process"; sleep 0.002; done 2> /dev/null
  fi
  timeout 20 tail --pid=$launcher -s 0.05 -f /dev/null
  grep -c saved "$work/job"
}
(($(saves launcher sh "$work/app") == 2)) || cannot "the control failed"
wrapped=$(saves launcher sh -c "sh $work/app; echo finished")
everybody=$(saves everybody sh "$work/app")
((wrapped + everybody == 4)) || broken "behind a wrapper $wrapped of 2 ranks saved, and with SIGTERM to every process $everybody of 2"
held "every rank saved its checkpoint"
