#!/usr/bin/env bash
# Bug: Under `restart`, machine 0 has died and rejoined, so there is no hub. Machine 1's rank uses up its restarts during a harmless cut of 1.8 s,
#   and its agent is killed before the cut heals. Its launcher says "stopping the job" and exits with 7, and the others run on for ever.
# Promise: docs/running.md: "A rank or agent that needs more than --restarts-per-minute (20) stops the job ... The agents carry that order too, so
#   it needs no machine 0", and a dead agent "is replaced at the same address". (R8, R5)
# Cause: Machine::on_agent_ending (src/launch/machine.cpp) replaces no agent once it is stopping, even while is_passing_stop_on(), and
#   AgentKeeper forgets an order once it is in the socket. With CONTROL=1 the agent is not killed. With FREEZE=1 it is frozen in place of the cut.
. "$(dirname "$0")/../../lib.sh"
hosts 3
start() {
  local m=$1; shift
  : > "$work/job$m"
  nsenter --net="/run/netns/$net-$m" "$orrery" run -v --pmix off --on-failure restart --restarts-per-minute 2 --machine-index $m "$@" -- \
    sh -c "echo ready; until [ -e $work/go ]; do [ -e $work/fail$m ] && exit 7; sleep 0.05; done" < /dev/null >> "$work/job$m" 2>&1 &
  launcher[m]=$!
}
await() { for _ in {1..200}; do grep -q "$2" "$work/job$1" && return; sleep 0.05; done; cannot "machine $1 never said '$2'"; }
for m in 0 1 2; do start $m --machines 3 --meet "$(address 0):7000" --listen "$(address $m):7100"; done
for m in 0 1 2; do await $m ^ready; done
{ kill -KILL "${launcher[0]}"; wait "${launcher[0]}"; } 2> /dev/null
start 0 --rejoin "$(address 1):7100"
await 0 ^ready
sleep 4
agent=$(sed -n 's/.*agent of machine 1 is process \([0-9]*\) .*/\1/p' "$work/job1")
if [ -n "${FREEZE:-}" ]; then kill -STOP "$agent"; else ip -n "$net-hub" link set port1 nomaster; fi
touch "$work/fail1"
sleep 1
if [ -z "${CONTROL:-}" ]; then kill -KILL "$agent"; else kill -CONT "$agent"; fi
sleep 0.8
ip -n "$net-hub" link set port1 master switch
wait "${launcher[1]}"; statuses=$?
tail -1 "$work/job1"
for _ in {1..100}; do kill -0 "${launcher[0]}" || kill -0 "${launcher[2]}" || break; sleep 0.1; done 2> /dev/null
running=0
for m in 0 2; do kill -0 "${launcher[m]}" 2> /dev/null && ((++running)); done
touch "$work/go"
for m in 0 2; do wait "${launcher[m]}"; statuses+=" $?"; done
((running == 0)) || broken "$running of 2 other machines ran on; once their ranks were told to end, the statuses were $statuses"
[ "$statuses" = "7 7 7" ] || broken "the job stopped, but with $statuses"
held "the job stopped everywhere, with $statuses"
