#!/usr/bin/env bash
# Bug: A job on one busy host is suspended for 5 s, is continued, and gets Ctrl-Z again some milliseconds later. When it is continued for good, its sound
#   machines may lose each other, and the job fails. It is a race, so 20 jobs run at once.
# Found by: the independent test of the launcher, by a model.
# Kind: false loss
# Takes: an unusual setting
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R24)
# Cause: By reading, src/base/suspension.hpp: the length of a suspension rides on a SIGCONT, and a stop discards a pending SIGCONT. An agent that has not run between
#   the two is told only of the second length, and takes the first for silence.
# Fix: Send the sum of all suspensions, or keep it in shared memory.
# Seen: 8 of 8 runs, and the control in 0 of 3.
#   With CONTROL=1 the jobs run for 1 s between the suspensions.
. "$(dirname "$0")/../../lib.sh"
native ../../common/timed-sums/ranks.cpp
for job in {1..20}; do
  "$orrery" run -v --machines 6 -- "$work/ranks" 7 > "$work/log-$job" 2>&1 &
  launcher[job]=$!
done
for _ in {1..500}; do [ "$(cat "$work"/log-* | grep -c 'rank .* is process')" = 120 ] && break; sleep 0.02; done
sleep 0.5
/usr/bin/python3 - "${CONTROL:-}" "${launcher[@]}" << 'END' 2> /dev/null
import os, random, signal, sys, threading, time
start = time.monotonic()
def suspend_five_times(job):
    for turn in range(1, 6):
        signal.pidfd_send_signal(job, signal.SIGTSTP)
        time.sleep(start + 5.5 * turn - time.monotonic())
        signal.pidfd_send_signal(job, signal.SIGCONT)
        time.sleep(1 if sys.argv[1] else random.uniform(0.002, 0.012))
for process in sys.argv[2:]:
    threading.Thread(target=suspend_five_times, args=[os.pidfd_open(int(process))]).start()
END
failed=0
for job in {1..20}; do wait "${launcher[job]}" || ((++failed)); done
grep -hv 'is process' "$work"/log-* | head -5
((failed == 0)) || broken "$failed of 20 jobs that were only suspended and continued have failed"
held "20 jobs outlived 5 suspensions each"
