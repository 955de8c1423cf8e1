#!/usr/bin/env bash
# Bug: An agent had one card, so a job ended when that failed, however many other cards the machines had.
# Cause: --listen took one interface.
. "$(dirname "$0")/../../lib.sh"
native traffic.cpp
hosts 2
second_cards 2
for m in 0 1; do
  for card in eth0 eth1; do on $m tc qdisc add dev $card root tbf rate 200mbit burst 64kb latency 20ms || lacks "tbf"; done
done

export STAGE=$work ORRERY_ENGINES=2
for m in 0 1; do
  on $m timeout -k 2 120 "$orrery" run --machines 2 --ranks-per-machine 2 --machine-index $m --meet "$(address 0):7000" \
    --listen eth0,eth1 -- "$work/traffic" 1000000 2 40 > "$work/said$m" 2>&1 < /dev/null &
  launchers[m]=$!
done

sent_by() { on 0 ip -j -s link show "$1" | jq '.[0].stats64.tx.bytes'; }
# carries WHEN CARD...: waits until each of those has sent 5 MB more.
carries() {
  local card goal
  for card in "${@:2}"; do
    goal=$(($(sent_by "$card") + 5000000))
    until (($(sent_by "$card") > goal)); do
      kill -0 "${launchers[@]}" 2> /dev/null || broken "$1, $card carries nothing: $(grep -hv '^lap' "$work"/said?)"
      sleep 0.1
    done
  done
}

carries "at first" eth0 eth1
on hub ip link set port1 nomaster
carries "while the first switch drops all" eth1
until on 1 ss -Htn state established dst 10.79.0.1:7000 | grep -q .; do
  kill -0 "${launchers[1]}" 2> /dev/null || broken "the launchers have not met again on the second card"
  sleep 0.1
done
on hub ip link set port1 master switch
carries "once that has healed" eth0 eth1
on 0 ip link set eth1 down
carries "while a second card is down" eth0
on 0 ip link set eth1 up
carries "once that is up again" eth1 eth0
drop 1 0 "meta length > 1000"
carries "while the first path drops large packets one way" eth1
drop 0 1
carries "while that is cut the other way too" eth1
touch "$work/stop"
for m in 0 1; do wait "${launchers[m]}" || broken "machine $m has the status $?: $(grep -hv '^lap' "$work"/said?)"; done
held "$(grep -c '^lap' "$work/said0") laps with every byte right"
