#!/usr/bin/env bash
# Bug: An agent has something to warn of, here a metrics port that is taken. The job's standard error is a file on a full disk, or a pipe
#   whose reader has gone. The agent aborts, and the job ends with 134. Its warnings of a successor, of other settings and of missing multicast
#   are printed in the same way.
# Promise: docs/inspecting.md: "If the port is taken, the job runs without."
# Cause: `fmt::print(stderr, ...)` throws when the write fails, and nothing catches it: src/agent/insight/instruments.hpp:17,
#   src/agent/agent.cpp:234, src/agent/network.cpp:235 and src/agent/discovery.cpp:13.
# Fix: Print warnings through one function that ignores errors, and that can't block the control thread. With `fputs` in the first
#   of those places the case passes. The first run below is the control.
. "$(dirname "$0")/../../lib.sh"
[ -x "$build/examples/hello" ] || cannot "the examples are not built"
hosts 1
on 0 timeout 60 "$orrery" run --pmix off --metrics 127.0.0.1:9400 -- sleep 50 &
for _ in {1..100}; do on 0 ss -Hltn 'sport = :9400' | grep -q . && break; sleep 0.05; done
second() { on 0 timeout 20 "$orrery" run --ranks-per-machine 2 --metrics 127.0.0.1:9400 -- "$build/examples/hello" > "$work/out"; }

second 2> "$work/errors" && grep -qi metrics "$work/errors" || cannot "the control failed"
second 2> /dev/full
status=$?
((status != 134)) || broken "the agent aborted, and the job ended with $status"
heard=$(grep -c heard "$work/out")
((heard == 2)) || broken "$heard of 2 ranks ran to their end, and the job ended with $status"
held "both ranks ran, and the job ended with $status"
