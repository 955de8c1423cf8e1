#!/usr/bin/env bash
# Bug: A job on one host is suspended many times for 30 ms, as by a throttle, and then once for 5 s. Its sound machines then lose each other. Each short
#   suspension leaves one signal queued at every agent, until the user's limit is used up, for all of that user's programs. On 1eade504 the job survives.
# Found by: the independent test of the fixes to the launcher, by a model.
# Kind: false loss
# Takes: an unusual setting (a low `ulimit -i`, here 256 for 6 machines and 100 suspensions, or else very many of them)
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R24)
# Cause: Agent::advance_clock in src/agent/agent.cpp empties the queue only after a gap of 250 ms. `end_suspension` in src/base/suspension.cpp queues
#   shorter lengths too, and ignores the failure of `sigqueue`.
# Fix: Queue no length below `least_suspension`, which the agent would discard anyway.
# Seen: 3 of 3 runs, on 1eade504 in 0 of 1, and the control in 0 of 1.
#   With CONTROL=1 there are 10 short suspensions.
# shellcheck source=tests/cases/lib.sh
. "$(dirname "$0")/../../lib.sh"
native ../../common/timed-sums/ranks.cpp
queued() { awk -F '[\t/]' '/^SigQ/ { print $2 }' /proc/self/status; }
before=$(queued)
ulimit -i $((before + 256)) || cannot "the limit on pending signals can't be set"
"$orrery" run -v --machines 6 -- "$work/ranks" 8 > "$work/log" 2>&1 &
launcher=$!
for _ in {1..500}; do [ "$(grep -c 'rank .* is process' "$work/log")" = 6 ] && break; sleep 0.02; done
sleep 0.5
/usr/bin/python3 - "${CONTROL:-}" $launcher << 'END'
import os, signal, sys, time
job = os.pidfd_open(int(sys.argv[2]))
for length in [0.03] * (10 if sys.argv[1] else 100) + [5]:
    signal.pidfd_send_signal(job, signal.SIGTSTP)
    time.sleep(length)
    signal.pidfd_send_signal(job, signal.SIGCONT)
    time.sleep(0.02)
END
wait $launcher
status=$?
grep -v 'is process' "$work/log" | head -5
((status == 0)) || broken "a job that was only suspended and continued ended with $status"
held "the job outlived its suspensions"
