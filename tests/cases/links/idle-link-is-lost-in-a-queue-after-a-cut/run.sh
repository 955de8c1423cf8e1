#!/usr/bin/env bash
# Bug: TCP is cut for 1.9 s on an idle, short link, whose round trip is then 900 ms for a while. The two machines lose each other.
# Promise: docs/contract.md 4: a cut of up to 2 s causes no error.
# Cause: An idle connection with an undelivered acknowledgement was replaced. The new one is timed, and did not come up in time.
# Control: With CONTROL=1 the round trip stays short.
trip=$([ -n "${CONTROL:-}" ] && echo 0 || echo 900)
. "$(dirname "$0")/../../lib.sh"
native case.cpp
native relay.cpp
hosts 2
on hub ip -batch - <<< "link set port1 nomaster
link add near up master switch type veth peer name far
link set far up" || cannot "no relay"
on hub "$work/relay" far port1 1900 "$trip" &
for m in 0 1; do
  on $m timeout -k 2 100 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" >> "$work/log" 2>&1 < /dev/null &
done
timeout 60 sh -c "until grep -qs '^ended' '$work/log'; do sleep 0.1; done" || { cat "$work/log"; cannot "the receive did not end"; }
cause=$(sed -n 's/^ended: //p' "$work/log")
[ "$cause" = success ] || broken "a cut of 1.9 s and then a round trip of $trip ms gave $cause"
held "a cut of 1.9 s and then a round trip of $trip ms gave no error"
