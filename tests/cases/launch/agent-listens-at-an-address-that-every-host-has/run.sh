#!/usr/bin/env bash
# Bug: Under another launcher, an agent listened at the first interface that was up, also if that was the link to the management controller, or a
#   service address on loopback. Those are the same on every host, so no peer was reached.
# Cause: Only some bridges of containers were put last.
. "$(dirname "$0")/../../lib.sh"
hosts 1
on 0 sh -ec "ip link add idrac up type veth peer name controller; ip link set controller up; ip address add 169.254.0.2/16 dev idrac
  ip address add 10.96.0.10/32 dev lo; ip link add eth1 up type veth peer name switch; ip link set switch up
  ip address add 10.82.0.1/24 dev eth1; ip address flush dev eth0" || cannot "no interfaces"
for name in idrac eth1; do until on 0 ip link show $name | grep -q 'state UP'; do sleep 0.1; done; done
said=$(on 0 unshare --uts sh -c 'hostname localhost; exec timeout 60 "$0" doctor' "$orrery" | grep -o 'would be given.*')
[ "$said" = "would be given 10.82.0.1" ] || broken "other hosts $said"
held "other hosts $said"
