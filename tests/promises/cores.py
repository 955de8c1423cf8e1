"""Takes time from a job's cores, and watches where its ranks run."""
import contextlib
import os
import subprocess
import threading
import time

from programs import compiled


@contextlib.contextmanager
def stolen(cores, percent, options):
    program = compiled("thief", options)
    thieves = [subprocess.Popen(["taskset", "-c", str(core), program, str(percent)]) for core in cores]
    try:
        yield
    finally:
        for thief in thieves:
            thief.kill(), thief.wait()


class CoreWatch(threading.Thread):
    """Takes 30% of one core of each machine, and chooses anew every few seconds."""

    def __init__(self, job, dice):
        super().__init__(daemon=True)
        self.job, self.dice, self.places, self.shared_since, self.ended = job, dice, {}, {}, False

    def run(self):
        job = self.job
        while not self.ended:
            choices = {tuple(job.cores(m)) for m in job.machines}
            with stolen({self.dice.choice(cores) for cores in sorted(choices)}, 30, job.options):
                until = time.time() + self.dice.uniform(2, 6)
                while time.time() < until and not self.ended:
                    time.sleep(0.02)
                    for m in job.machines:
                        self.look(m)

    def look(self, m):
        """A change takes two steps, and a pause of up to 16 s may fall between them."""
        job, used = self.job, []
        for pid in filter(None, map(job.process_of, job.ranks(m))):
            with contextlib.suppress(ProcessLookupError):
                cores = os.sched_getaffinity(pid)
                job.seen["changes of core"] += self.places.get(pid, cores) != cores
                job.seen["a rank ran on another machine's core"] += not cores <= set(job.cores(m))
                self.places[pid] = cores
                used += [min(cores)] * (len(cores) == 1)
        if len(set(used)) == len(used):
            self.shared_since.pop(m, None)
        elif time.time() > self.shared_since.setdefault(m, time.time()) + 20:
            job.seen["two ranks stayed on one core"] += 1
            del self.shared_since[m]
