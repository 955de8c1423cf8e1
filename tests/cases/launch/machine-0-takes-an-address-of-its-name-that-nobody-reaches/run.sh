#!/usr/bin/env bash
# Bug: Machine 0's name has an IPv6 address and two of IPv4. The first of those is of no use to others: it is Debian's 127.0.1.1, in machine 0's own /etc/hosts.
#   Machine 1 has no IPv6, and comes to the meeting by the second. The job starts with machine 0's agent at 127.0.0.1, and its first operation fails.
#   This worked before the first fix of meeting-by-name-opens-an-agent-to-every-network. With FIRST=192.168.5.1, the first address is instead that of a second network, to which machine 1 has no route.
# Found by: the independent test of the fixes, by a model.
# Kind: false loss
# Takes: a name with three addresses, and no option but `--meet NAME`
# Promise: docs/running.md: "Run the same command once on each machine". docs/contract.md 4: errors are for crashed or cut-off peers.
# Cause: Since the first fix of meeting-by-name-opens-an-agent-to-every-network, machine 0's agent has only two choices: the meeting's first listener, and the first address of the other family (open_alternative in
#   src/launch/seat.cpp). Neither need be one at which the others have come. Before, Hub::own_address gave it such an address.
# Fix: Open a post at each of the meeting's addresses, and keep the one at which the others came.
#   With CONTROL=1 the name lacks that first address.
. "$(dirname "$0")/../../lib.sh"
native ../../common/timed-sums/ranks.cpp
hosts 2
on 0 ip address add fd00::1/64 dev eth0 nodad || lacks "IPv6"
[ -z "${FIRST:-}" ] || on 0 ip address add "$FIRST/24" dev eth0
first=${FIRST:-127.0.1.1}
[ -z "${CONTROL:-}" ] || first=
printf '%s first\n' $first "$(address 0)" fd00::1 > "$work/hosts-0"
printf '%s first\n' "$(address 0)" fd00::1 > "$work/hosts-1"
for m in 0 1; do
  on $m unshare --mount sh -c "mount --bind $work/hosts-$m /etc/hosts && exec \"\$@\"" - \
    timeout -k 2 40 "$orrery" run -v --machines 2 --machine-index $m --meet first:7000 -- "$work/ranks" 7 > "$work/log-$m" 2>&1 < /dev/null &
  launcher[m]=$!
done
for m in 0 1; do wait "${launcher[m]}"; statuses+=($?); done
grep -hv 'rank . is process' "$work"/log-?
[ "${statuses[*]}" = "0 0" ] || broken "a job with no fault ended with ${statuses[*]}"
held "70 rounds succeeded"
