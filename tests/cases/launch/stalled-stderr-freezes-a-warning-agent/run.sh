#!/bin/bash
# Bug: An agent has something to warn of, here a metrics port that is taken. The job's standard error is a full pipe whose reader pauses. The agent blocks,
#   its machine is given up, and the job's first barrier fails, although no rank writes to standard error.
# Promise: docs/inspecting.md: "If the port is taken, the job runs without."
# Cause: The agent's control thread prints with a blocking `fmt::print(stderr, ...)`: src/agent/insight/instruments.hpp:17, src/agent/agent.cpp:234,
#   src/agent/network.cpp:235 and src/agent/discovery.cpp:13.
# Fix: That of agent-aborts-when-it-cannot-print-a-warning: one function for warnings, which ignores errors and writes from a thread of its own. Not tried.
#   With CONTROL=1 the port is free, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 1
on 0 timeout 60 "$orrery" run --pmix off --metrics 127.0.0.1:9400 -- sleep 50 &
for _ in {1..100}; do on 0 ss -Hltn 'sport = :9400' | grep -q . && break; sleep 0.05; done
mkfifo "$work/pipe"
exec 3<> "$work/pipe"
dd if=/dev/zero of="$work/pipe" bs=4096 count=1024 oflag=nonblock 2> /dev/null
port=$([ -n "${CONTROL:-}" ] && echo 9500 || echo 9400)
on 0 timeout -s KILL 25 "$orrery" run --machines 2 --metrics 127.0.0.1:$port -- "$work/ranks" > "$work/out" 2> "$work/pipe" < /dev/null &
for _ in {1..200}; do [ "$(grep -c ^met "$work/out")" = 2 ] && held "the ranks met"; sleep 0.1; done
broken "the ranks had not met after 20 s: $(cat "$work/out")"
