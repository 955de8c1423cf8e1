"""usage: case.py ORRERY PAUSES SECONDS [LINE_BYTES]. Prints the job's status, and how many lines were not whole."""

import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

LINE = b"<" + b"x" * (int((sys.argv[4:] or [1000])[0]) - 2) + b">"


def machines_under(process):
    if Path(f"/proc/{process}/comm").read_text().startswith("orrery-machine"):
        return [process]
    children = Path(f"/proc/{process}/task/{process}/children").read_text().split()
    return [machine for child in children for machine in machines_under(int(child))]


def waits_for_turn(machine):
    return not any(call.read_text().split()[1:2] == ["0x1"] for call in Path(f"/proc/{machine}/task").glob("*/syscall"))


def read_slowly():
    while piece := os.read(job.stdout.fileno(), 16384):
        pieces.append(piece)
        time.sleep(0.003)


command = [sys.argv[1], "run", "--machines", "4", "--ranks-per-machine", "1", "--"]
command += ["sh", "-c", f'yes "$0" | head -n {6_000_000 // len(LINE)}', LINE]
job = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
pieces = []
reader = threading.Thread(target=read_slowly)
reader.start()
while len(pieces) < 50 and reader.is_alive():
    time.sleep(0.01)
machines = [os.pidfd_open(machine) for machine in sorted(machines_under(job.pid), key=waits_for_turn)]
try:
    for turn in range(int(sys.argv[2])):
        machine = machines[turn // 2 % len(machines)]
        signal.pidfd_send_signal(machine, signal.SIGSTOP)
        time.sleep(float(sys.argv[3]))
        signal.pidfd_send_signal(machine, signal.SIGCONT)
        time.sleep(0.04)
except ProcessLookupError:
    pass
reader.join()
print(job.wait(), sum(line != LINE for line in b"".join(pieces).splitlines()))
