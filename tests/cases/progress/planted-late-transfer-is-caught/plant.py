"""Runs the injector, whose folder is the first argument, with a stop that no log shows."""

import importlib
import os
import runpy
import subprocess
import sys
import time

injector = sys.argv.pop(1)
sys.path.insert(0, injector)
faults = importlib.import_module("faults")
plans = importlib.import_module("plans")

# Takes its core for one turn of 10 ms in each round, from the real-time sleeper too.
THIEF = """
import sys, time
start, turn, turns = map(float, sys.argv[1:])
for each in range(int(turn), 100, int(turns)):
    time.sleep(max(0, start + each / 100 - time.time()))
    while time.time() < start + (each + 1) / 100:
        pass
"""


class SecretStop(faults.StopAgent):
    def inject(self, when):
        self.prepare()
        faults.sleep_until(when)
        self.begin()
        time.sleep(self.seconds)
        self.end()


class SecretStopAmidStalls(SecretStop):
    def inject(self, when):
        thieves = []
        for turn, core in enumerate(self.job.cores):
            command = ["taskset", "-c", core, "chrt", "--fifo", 60, sys.executable]
            command += ["-S", "-c", THIEF, when - 0.3, turn, len(self.job.cores)]
            thieves.append(subprocess.Popen(map(str, command)))
        super().inject(when)
        for thief in thieves:
            thief.wait()


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
stop = {"quiet": SecretStop, "stalled": SecretStopAmidStalls}[os.environ["CORES_ARE"]]
options = ["--pace", 0.1, "--block-bytes", 256 << 10]
plan = plans.Plan("planted", [[plans.fault(stop, 0.3, [1])]], 3, 2, options, least_seconds=0.1)
plans.BY_NAME["short"] = lambda _random: [plan]
runpy.run_path(injector, run_name="__main__")
