#!/bin/bash
# Bug: A job runs on two real machines under the default policy, `stop`. All processes of one machine are frozen, as by SIGSTOP or a paused container,
#   while its kernel goes on. The job is never stopped, and nothing is printed. An MPI program on the default path waits in its collective for ever. A native
#   program goes on until it makes a call that names that machine. A frozen simulated machine has the same effect.
# Promise: docs/running.md: "Under `stop`, every launcher ends with a non-zero status: ... about 15 s after a machine falls silent".
# Cause: The launchers' links notice silence only by TCP's keep-alive (src/launch/link.cpp:20-28), which the frozen machine's kernel answers. The agent's
#   verdict on the machine never reaches the launcher.
# Fix: Let the launchers send each other a heartbeat, and end a link after 15 s without one. A listener's own pause must not count, nor Ctrl-Z. Not tried.
#   With CONTROL=1 the frozen machine's cable is pulled as well, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native computes.cpp
mpi_program steps.c
hosts 4
programs=(steps steps computes computes)
for m in 0 1 2 3; do
  { on $m "$orrery" run --machines 2 --machine-index $((m % 2)) --meet "$(address $((m / 2 * 2))):7000" --grace 1 \
      -- "$work/${programs[m]}" > "$work/log$m" 2>&1 < /dev/null; echo $? > "$work/status$m"; } 2> /dev/null &
done
running() { [ "$(cat "$work"/log? 2> /dev/null | grep -c ^running)" = 4 ]; }
for _ in {1..400}; do running && break; sleep 0.05; done
running || { cat "$work"/log?; cannot "the jobs did not start"; }

for m in 1 3; do
  kill -STOP $(processes_on $m)
  [ -n "${CONTROL:-}" ] && ip -n "$net-hub" link set "port$m" nomaster
done
start=$SECONDS
until [ -s "$work/status0" -a -s "$work/status2" ] || ((SECONDS - start >= 40)); do sleep 0.2; done
left=0 took=$((SECONDS - start))
for m in 0 2; do
  status=$(cat "$work/status$m" 2> /dev/null)
  echo "${programs[m]}: the live machine's launcher has the status ${status:-(still running)} $(grep -h stopping "$work/log$m")"
  [ "${status:-0}" = 0 ] && ((++left))
done
# An orderly end, so that the launchers remove their folders.
for m in 0 1 2 3; do kill -CONT $(processes_on $m); kill -TERM $(processes_on $m); done 2> /dev/null
for _ in {1..50}; do [ "$(cat "$work"/status? 2> /dev/null | wc -l)" = 4 ] && break; sleep 0.1; done
((left == 0)) || broken "$left of 2 jobs had not been stopped 40 s after a machine froze"
held "both jobs were stopped within $took s"
