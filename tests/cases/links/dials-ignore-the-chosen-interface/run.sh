#!/usr/bin/env bash
# Bug: Where a second card is routed by its source address, as on clouds and on nodes with several rails, a job with `--listen eth1` lost every peer.
#   Nor could machines meet at an address on that card.
# Cause: os::dial bound no address, so TCP followed the main table. Heartbeats are bound, and passed.
. "$(dirname "$0")/../../lib.sh"
native ../../ring.cpp
hosts 2
ip netns add "$net-router" && on router sysctl -qw net.ipv4.ip_forward=1 || cannot "no router"
for m in 0 1; do
  ip -n "$net-router" link add "leg$m" up type veth peer name eth1 netns "$net-$m" && ip -n "$net-router" address add "10.81.$m.2/24" dev "leg$m" &&
    on $m sh -ec "ip address add 10.81.$m.1/24 dev eth1; ip link set eth1 up; ip route add default via 10.81.$m.2 table 7" || cannot "no second card"
  on $m ip rule add from "10.81.$m.1" table 7 || lacks "routing by the source"
done
# An interface is chosen only once it has a carrier.
for m in 0 1; do until on $m ip link show eth1 | grep -q 'state UP'; do sleep 0.1; done; done

for meeting in "$(address 0)" 10.81.0.1; do
  for m in 0 1; do
    on $m timeout -k 2 40 "$orrery" run --machines 2 --machine-index $m --meet "$meeting:7000" --meet-timeout 20 --listen eth1 -- \
      "$work/ring" 10 1000000 > "$work/said$m" 2>&1 < /dev/null &
  done
  wait
  grep -q '^done' "$work/said0" || broken "with the meeting at $meeting: $(cat "$work"/said? | head -n 1)"
done
held "the job ran, wherever it met"
