#!/bin/bash
# Bug: A machine is paused for 5 s, just as its agent is about to read datagrams. When it wakes, two other machines lose each other.
# Promise: docs/contract.md 4: peers that were not involved carry on.
# Cause: The agent answered new pings with the time that it had read before the pause. To the others, their own clocks then seemed to have stood still.
# Fix: An agent reads no datagram with a time that is half a second old. In the control the agent is stopped at any moment.
. "$(dirname "$0")/../../lib.sh"
native watch.cpp
gcc -shared -fPIC "$here/pause.c" -o "$work/pause.so" || cannot "pause.c does not compile"
export PAUSE=$work/pause
LD_PRELOAD=$work/pause.so timeout 90 "$orrery" run --verbose --on-failure continue --machines 3 --ranks-per-machine 1 -- "$work/watch" > "$work/log" 2>&1 < /dev/null &
job=$!
# await COMMAND...: for up to 30 s.
await() { for _ in $(seq 600); do "$@" && return; sleep 0.05; done; cannot "waited in vain for: $*"; }
all_are_ready() { (($(grep -c '^ready' "$work/log") == 3)); }
is_stopped() { grep -q '^State:.T' "/proc/$1/status"; }
await all_are_ready
agent=$(sed -n 's/.*the agent of machine 0 is process \([0-9]*\).*/\1/p' "$work/log")
rank=$(sed -n 's/.*rank 0 is process \([0-9]*\).*/\1/p' "$work/log")
sleep 1
kill -STOP "$rank"
if [ -n "${CONTROL:-}" ]; then kill -STOP "$agent"; else touch "$PAUSE.$agent"; fi
await is_stopped "$agent"
sleep 5
kill -CONT "$agent" "$rank"
sleep 2
touch "$PAUSE.end"
wait $job
! grep -q '^parted' "$work/log" || broken "ranks 1 and 2 lost each other when machine 0 woke"
held "ranks 1 and 2 kept each other"
