#!/bin/bash
# Bug: Over a link with a round trip of 100 ms, 900 atomics go to untouched huge pages whose first touch takes milliseconds. They take four to six times as long as the touches.
# Promise: docs/contract.md 5: twice the wire time, with the first-touch time, plus 50 ms. Three round trips are allowed for here, as the sender's window needs them.
# Cause: A porter that computes in a fault begins a holdup (Porters::run). The accesses behind it are refused, and come again a round trip later.
#   It shows only where a first touch takes over 2 ms, as in a virtual machine. With CONTROL=1 the pages have been touched.
. "$(dirname "$0")/../lib.sh"
native case.cpp
here=$here/../harmless-cut-loses-a-peer-on-a-long-link
native delay.cpp
hosts 2
on hub ip -batch - <<< "link set port1 nomaster
link add near up master switch type veth peer name far
link set far up" || cannot "no relay"
on hub "$work/delay" far port1 50 &
pages=$([ -n "${CONTROL:-}" ] && echo touched || echo untouched)
for trial in 1 2 3 4; do
  launchers=()
  for m in 0 1; do
    ip -n "$net-$m" link set eth0 gso_max_segs 1
    on $m timeout 40 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" -- "$work/case" $pages > "$work/log$m" 2>&1 < /dev/null &
    launchers+=($!)
  done
  wait "${launchers[@]}"
  took=$(sed -n 's/^took //p' "$work/log1") ran=$(sed -n 's/^ran //p' "$work/log0")
  [ -n "$took" ] && [ -n "$ran" ] || cannot "the job did not run to its end: $(cat "$work"/log?)"
  echo "they took $took ms, and the target's agent ran for $ran ms"
  ((took > 2 * (300 + ran) + 50)) && broken "900 atomics took $took ms, of which their first touches took under $ran ms"
done
held "900 atomics were in time in 4 jobs"
