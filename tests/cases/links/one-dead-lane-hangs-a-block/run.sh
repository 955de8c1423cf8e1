#!/bin/bash
# Bug: One TCP connection between two machines starts to lose all its packets, as when a firewall forgets it or one path of several fails.
#   The connection is a bulk lane, and the other lanes, the control stream and the heartbeats go on. The blocks that have a slice on that
#   lane then hang for as long as any other large transfer flows between the two machines, with no error. Here they end a second after the
#   stream does, whatever its length. A program that waits for all its transfers together loses only that second.
# Promise: architecture.md, Failure: "A TCP connection | Either agent: a reset, or a second without progress | A new one resumes each stream".
#   contract.md 4: an operation "completes with an error within 5 seconds. It never hangs". And promise 5, if the peers count as connected.
# Cause: src/core/transfer/puller.cpp:71 and 77-92. There is one Stall for all the lanes from a machine, and any slice that lands clears it.
#   The dead lane's socket fills, Movers::send (src/agent/bulk/bulk_lanes.cpp:43) then passes it over, and nothing times the slices that it holds.
# Fix: Time the oldest slice that is outstanding, or watch each lane's progress. A reconnection in Puller::tick once the oldest slice is 2 s
#   old was tried, and makes this case pass. A real fix must allow for slow links.
# Control: `run.sh CHECKOUT control` drops nothing, and passes.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 2

for m in 0 1; do
  on $m timeout -k 2 60 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" \
    -- "$work/case" "$work/ready" 12 8000000 > "$work/out$m" 2>&1 &
done
for _ in $(seq 400); do [ -e "$work/ready" ] && break; sleep 0.05; done
[ -e "$work/ready" ] || cannot "the job did not start: $(cat "$work"/out?)"

# The connection that has sent the most is a lane.
port=$(on 0 ss -tniHO state established | sed -n 's/^[^:]*:\([0-9]*\) .*bytes_acked:\([0-9]*\).*/\2 \1/p' | sort -n | tail -1 | cut -d' ' -f2)
[ -n "$port" ] || cannot "no lane was found"
[ "${2:-}" = control ] || drop 0 1 "tcp sport $port"
wait
cat "$work"/out?
failure=$(grep -m1 'a send failed' "$work/out0") && broken "$failure"
slowest=$(sed -n 's/.*the slowest took \([0-9]*\) ms/\1/p' "$work/out0")
[ -n "$slowest" ] || broken "the stream did not end within 60 s"
((slowest > 5000)) && broken "a block of 8 MB hung for $slowest ms, with no error, behind one dead connection"
held "the slowest block took $slowest ms"
