#!/usr/bin/env bash
# Bug: If the first of two cards failed while the job was suspended, the machines lost each other when they woke.
# Promise: docs/contract.md 4: a suspension "causes no error, however long it is".
# Cause: An agent that woke asked the others only over the card that it had last found best.
. "$(dirname "$0")/../../lib.sh"
native ../failed-card-ends-the-job/traffic.cpp
hosts 2
second_cards 2

export STAGE=$work
for m in 0 1; do
  on $m timeout -k 2 120 "$orrery" run --machines 2 --ranks-per-machine 1 --machine-index $m --meet "$(address 0):7000" \
    --listen eth0,eth1 -- "$work/traffic" 100000 1 40 > "$work/said$m" 2>&1 < /dev/null &
  launchers[m]=$!
done
until grep -qs '^lap' "$work/said0"; do
  kill -0 "${launchers[0]}" 2> /dev/null || cannot "the job has not started: $(cat "$work"/said?)"
  sleep 0.1
done

# The second machine wakes later, so at first only its kernel answers.
mapfile -t first < <(processes_on 0)
mapfile -t second < <(processes_on 1)
kill -STOP "${first[@]}" "${second[@]}"
on hub ip link set port1 nomaster
sleep 4
kill -CONT "${first[@]}"
sleep 0.3
kill -CONT "${second[@]}"
touch "$work/stop"
for m in 0 1; do wait "${launchers[m]}" || broken "machine $m has the status $?: $(grep -hv '^lap' "$work"/said?)"; done
held "the job ends without an error, over the second card"
