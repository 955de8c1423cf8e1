#!/bin/bash
# Bug: On a link of 200 kbit/s, the connection is reset twice while a message of 256 KB is under way, and then its sender is stopped for 3.9 s.
#   The send fails only once the whole frame has crossed, about 14 s after the stop.
# Found by: the independent test of the fixes to windows, links and leaves, by a model.
# Promise: docs/contract.md 4: "A lasting silence causes errors by 5 s".
# Cause: By reading: from the third connection on, UnfinishedFrame keeps the frame's start, and the hello resumes behind its header.
#   So Stream::amend_unsent refuses, and Sender::void_frames_after_stop can't void the frame.
#   With CONTROL=1 there is only one reset.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 2
on hub tc qdisc add dev port1 root tbf rate 200kbit burst 4kb latency 100ms || lacks "traffic control"
for m in 0 1; do
  ip -n "$net-$m" link set eth0 gso_max_segs 1
  on $m timeout -k 2 60 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" "$work" >> "$work/log" 2>&1 < /dev/null &
done
timeout 30 sh -c "until [ -e '$work/sent' ]; do sleep 0.02; done" || cannot "the job did not start: $(cat "$work/log")"
resets=2
[ -z "${CONTROL:-}" ] || resets=1
for _ in $(seq $resets); do
  sleep 4
  on 0 ss -K -t dst "$(address 1)" and not sport = 7000 and not dport = 7000 > /dev/null
done
sleep 0.5
touch "$work/stop"
wait
read -r _ took cause < <(grep ^ended "$work/log") || broken "the send never ended"
((took <= 5500)) || broken "the send gave $cause $took ms after the stop began"
held "the send gave $cause $took ms after the stop began"
