#!/usr/bin/env bash
# Bug: Under `restart`, machine 1 is cut off for 17 s, and the cut heals. Later its rank fails again and again, and uses up its restarts. Its launcher
#   says "stopping the job" and exits with the rank's 7, but the job is not stopped: machines 0 and 2 run on for ever, and say nothing.
# Promise: docs/running.md: "A rank or agent that needs more than --restarts-per-minute (20) stops the job", and "The launchers of real machines
#   all give the whole job's status". (R8, R5)
# Cause: src/launch/link.cpp, tick: 15 s of silence end a launcher's link for good, and Machine::fail (machine_stop.cpp) tells only the hub.
#   The agents, which have found each other again, carry no order to stop. With CONTROL=1 the cut lasts 5 s.
. "$(dirname "$0")/../../lib.sh"
hosts 3
for m in 0 1 2; do
  on $m timeout 60 "$orrery" run --pmix off --on-failure restart --restarts-per-minute 3 --machines 3 --machine-index $m --meet "$(address 0):7000" -- \
    sh -c "echo ready; until [ -e $work/go ]; do [ -e $work/fail$m ] && exit 7; sleep 0.05; done" > "$work/job$m" 2>&1 &
  launcher[m]=$!
done
for _ in {1..200}; do [ "$(cat "$work"/job? | grep -c '^ready')" = 3 ] && break; sleep 0.05; done
sleep 1
ip -n "$net-hub" link set port1 nomaster
sleep "$([ -n "${CONTROL:-}" ] && echo 5 || echo "${CUT:-17}")"
ip -n "$net-hub" link set port1 master switch
sleep 3
touch "$work/fail1"
wait "${launcher[1]}"; statuses=$?
tail -1 "$work/job1"
for _ in {1..60}; do kill -0 "${launcher[0]}" || kill -0 "${launcher[2]}" || break; sleep 0.1; done 2> /dev/null
running=0
for m in 0 2; do kill -0 "${launcher[m]}" 2> /dev/null && ((++running)); done
touch "$work/go"
for m in 0 2; do wait "${launcher[m]}"; statuses+=" $?"; done
((running == 0)) || broken "$running of 2 other machines ran on; once their ranks were told to end, the statuses were $statuses"
[ "$statuses" = "7 7 7" ] || broken "the job stopped, but with $statuses"
held "the job stopped everywhere, with $statuses"
