#!/bin/bash
# Bug: `orrery run` gets SIGTSTP and, a moment later, SIGCONT. The whole job stays suspended until somebody sends another SIGCONT.
# Promise: docs/running.md: "Ctrl-Z suspends ranks and agents together, and a job on one host survives that for any time." (R3, R24)
# Cause: forward_signals_until_end in src/launch/run.cpp takes SIGTSTP, forwards it, and then raises SIGSTOP, which discards a SIGCONT that
#   has come in between. The control is a plain `sleep` under the same signals.
. "$(dirname "$0")/../lib.sh"
cat > "$work/signals.py" << 'END'
import random, signal, subprocess, sys, time
job = subprocess.Popen(sys.argv[1:], process_group=0)
time.sleep(0.5)
stuck = 0
for _ in range(100):
    job.send_signal(signal.SIGTSTP)
    until = time.monotonic() + random.uniform(0, 0.0002)
    while time.monotonic() < until:
        pass
    job.send_signal(signal.SIGCONT)
    time.sleep(0.1)
    if open(f"/proc/{job.pid}/stat").read().split()[2] == "T":
        stuck += 1
        job.send_signal(signal.SIGCONT)
        time.sleep(0.1)
job.terminate()
job.wait()
print(stuck)
END
[ "$(python3 "$work/signals.py" sleep 100)" = 0 ] || cannot "the control stayed stopped"
stuck=$(python3 "$work/signals.py" "$orrery" run -- sleep 100) || cannot "the job did not run"
((stuck == 0)) || broken "the job stayed suspended after $stuck of 100 pairs of signals"
held "the job ran on after each of 100 pairs of signals"
