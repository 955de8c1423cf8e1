#!/usr/bin/env bash
# Bug: Behind a firewall that passes TCP and no UDP, the machines meet and messages flow. After 3.5 s a live peer is lost, and no line names the reason.
# Promise: The job either runs, or fails with a message that names UDP.
# Cause: Leases are renewed by datagrams alone, and the agent didn't notice that it had never had one from a machine whose connection worked.
. "$(dirname "$0")/../../lib.sh"
native talk.cpp
hosts 2
sever 0 1 "ip protocol udp"
for m in 0 1; do
  on $m timeout -k 2 40 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" -- "$work/talk" > "$work/said$m" 2>&1 < /dev/null &
done
wait $!
status=$?
wait
cat "$work"/said?
((status == 0)) && held "the job ran"
# The shell's own report of a crash has this case's name in it.
grep -hvF "$0" "$work"/said? | grep -qiE 'udp|datagram|firewall' && held "the job failed, and said why"
broken "the job ended with $status, and no line names UDP"
