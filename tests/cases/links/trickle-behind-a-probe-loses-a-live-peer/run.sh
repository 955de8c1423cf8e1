#!/usr/bin/env bash
# Bug: On a sound link with a round trip of 200 ms, a rank waits for a second, and then gets small messages one after the other.
#   Within 5 s both ends get peer_unreachable, with no fault at all.
# Promise: docs/contract.md 4 and 5: live, connected peers get no error, and their transfers finish.
# Cause: A probe counted as delivered only at a tick at which TCP had nothing at all under way, but an acknowledgement always was.
# Control: With CONTROL=1 the link is never idle.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
native ../../common/delay.cpp
hosts 2
# Not every kernel has netem, so a relay between the switch and host 1 makes the delay.
on hub ip -batch - <<< "link set port1 nomaster
link add near up master switch type veth peer name far
link set far up" || cannot "no relay"
on hub "$work/delay" far port1 100 &
launchers=()
for m in 0 1; do
  on $m timeout -k 2 100 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure continue \
    -- "$work/case" >> "$work/log" 2>&1 < /dev/null &
  launchers+=($!)
done
wait "${launchers[@]}"
error=$(grep -m1 '^error' "$work/log") && broken "with no fault, a ${error#error: }"
[ "$(grep -c '^done' "$work/log")" = 2 ] || { cat "$work/log"; cannot "the job did not finish"; }
held "75 messages arrived with no error"
