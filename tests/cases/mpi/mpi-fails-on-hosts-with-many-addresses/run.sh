#!/bin/bash
# Expected: An MPI job runs on hosts that have container bridges, addresses that lead nowhere, or only IPv6, on both paths.
# Happens: Where the hosts meet over IPv6, Open MPI tries the bridges, and fails or hangs.
# Cause: The launcher knows only IPv4 interfaces, and names no family of addresses.
. "$(dirname "$0")/../../lib.sh"
mpi_program sum.c
hosts 2
try() {
  local transport m launchers
  for transport in open-mpi orrery; do
    for m in 0 1; do
      on $m timeout -k 5 60 "$orrery" run --machines 2 --ranks-per-machine 2 --machine-index $m --meet "$2:7000" --mpi-transport $transport \
        -- "$work/sum" > "$work/said$m" 2>&1 < /dev/null &
      launchers[m]=$!
    done
    wait "${launchers[@]}"
    (($(cat "$work"/said? | grep -c '^sum 6$') == 4)) || { cat "$work"/said?; broken "the job failed over $transport with $1"; }
  done
}
for m in 0 1; do
  ip -n "$net-$m" link add docker0 up type veth peer name guest && ip -n "$net-$m" link set guest up &&
    ip -n "$net-$m" addr add 172.17.0.1/16 dev docker0 &&
    ip -n "$net-$m" addr add "fd78::$((m + 1))/64" dev eth0 nodad || lacks "IPv6"
done
try "a bridge and both families" "$(address 0)"
try "a meeting over IPv6" "[fd78::1]"
for m in 0 1; do ip -n "$net-$m" -4 addr flush dev eth0; done
try "IPv4 only on the bridge" "[fd78::1]"
for m in 0 1; do ip -n "$net-$m" addr add "10.$((80 + m)).0.1/24" dev eth0; done
try "IPv4 that leads nowhere" "[fd78::1]"
for m in 0 1; do ip -n "$net-$m" addr add "$(address $m)/24" dev eth0; done
try "a first address that leads nowhere" "$(address 0)"
held "each job ran"
