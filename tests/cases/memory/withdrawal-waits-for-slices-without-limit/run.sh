#!/bin/bash
# Bug: A withdrawal waits for the slices of a peer's read or write however long they take: behind a slow page of a writer, with any protocol
#   and on any machine, or on a link that hardly delivers, as under heavy loss.
# Found by: a review of the code, and the independent check of the promises, both by models.
# Kind: hang
# Takes: one ordinary fault
# Promise: docs/limits.md, Slow memory: a slow page "holds up its own rank". docs/contract.md 4: an operation "never hangs".
# Cause: Nothing bounded the holds on a region that is closing. With CONTROL=1 no page or link is slow.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 2
# trial NAME MACHINES ACCESS LENGTH PAGE [WRAPPER...]
trial() {
  "${@:6}" timeout 60 "$orrery" run --machines "$2" --ranks-per-machine $((2 / $2)) -- "$work/case" "$3" "$4" "$5" > "$work/$1.out" 2>&1 < /dev/null
}
# Once the block is under way, the program has long packets crawl. Heartbeats and answers pass.
for host in 0 1; do
  on $host ip link set lo mtu 1500 gso_max_segs 1
  on $host sh -c 'echo 4096 16384 16384 > /proc/sys/net/ipv4/tcp_wmem'
  on $host tc -batch - <<< "qdisc add dev lo root handle 1: htb
    class add dev lo parent 1: classid 1:1 htb rate 400mbit quantum 1514
    filter add dev lo parent 1: protocol ip prio 1 u32 match u16 0 0xfc00 at 2 flowid 1:0
    filter add dev lo parent 1: protocol ip prio 2 u32 match ip protocol 6 0xff flowid 1:1" || lacks "traffic control"
done
export SLOW_DOWN="tc class change dev lo parent 1: classid 1:1 htb rate 100kbit quantum 1514"
trial short-write-within-a-machine 1 write 49152 slow env ORRERY_PROTOCOL=pipeline &
trial short-write 2 write 49152 slow env ORRERY_PROTOCOL=pipeline &
wait
trial write-on-a-bad-link 2 write $((256 << 20)) quick on 0 &
trial read-on-a-bad-link 2 read $((256 << 20)) quick on 1 &
wait
late=
for out in "$work"/*.out; do
  read -r _ took < <(grep '^took' "$out") || cannot "the job failed: $(cat "$out")"
  echo "$(basename "$out" .out): $took ms"
  ((took < 5000)) || late+=" $took"
done
[ -z "$late" ] || broken "withdrawals took$late ms"
held "every withdrawal ended in time"
