"""Jobs that run under `--on-failure recover`. What their launchers print is their record."""

import functools
import re
import subprocess
import threading
import time

import team_checker
from job import Job, run

# Galaxy takes at least this many seconds without a fault, so that it outlasts one.
GALAXY_SECONDS = 12
GALAXY_STARS = 400
_calm_run_lock = threading.Lock()


class TeamJob(Job):
    def __init__(self, plan, *arguments):
        super().__init__(*arguments)
        self.plan = plan
        self.policy = "recover"
        self.shape += ["--spare-machines", plan.spare_machines]
        if plan.on_disk:
            self.options = ["--checkpoint-folder", self.folder / "checkpoints"]

    def command(self, _client_options):
        program = self.build / "tests/team_ranks"
        return [program, f"until={self.folder}/end", "times=1", *self.plan.client_options]

    def good_statuses(self):
        return (1,) if self.plan.stops_with else (0,)

    def wait(self, deadline):
        ended = time.time()
        (self.folder / "end").touch()
        troubles = super().wait(deadline)
        record = "".join(log.read_text() for log in sorted(self.folder.glob("machine-*.log")))
        return troubles + [f"{self.folder}: {words}" for words in self.check(record, ended)]

    def check(self, record, ended):
        plan = self.plan
        slots = (plan.machines - plan.spare_machines) * plan.ranks_per_machine
        faults = (self.folder / "faults.log").read_text()
        yield from team_checker.check(record, faults, ended, slots, plan.stops_with, plan.says)
        if plan.slow_machine is not None:
            yield from team_checker.check_change(record, faults, plan.slow_machine)
        if plan.on_disk:
            launcher = [self.build / "bin/orrery", "run", "--machines", "3", "--bind", "none"]
            later = [*launcher, *self.options, "--", *self.command([]), "fewest=1"]
            ran = subprocess.run(later, text=True, capture_output=True, timeout=60, check=False)
            yield from team_checker.check_later_job(record, ran.stdout + ran.stderr)


@functools.cache
def _calm_run(build):
    """A number of steps that takes long enough, and the digest that they give with no fault."""
    steps = 100
    while True:
        start = time.time()
        launcher = [build / "bin/orrery", "run", "--machines", "2", "--bind", "none", "--"]
        output = run(*launcher, *_galaxy(build, steps))
        seconds = time.time() - start
        if seconds >= GALAXY_SECONDS:
            return steps, re.search(r"digest (\w+)", output)[1]
        steps = int(steps * 1.3 * GALAXY_SECONDS / seconds)


def _galaxy(build, steps):
    return [build / "examples/galaxy", str(GALAXY_STARS), str(steps), "/dev/null"]


class GalaxyJob(TeamJob):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        with _calm_run_lock:
            self.steps, self.digest = _calm_run(self.build)

    def command(self, _client_options):
        return _galaxy(self.build, self.steps)

    def wait(self, deadline):
        return super().wait(deadline + 10 * GALAXY_SECONDS)

    def check(self, record, _ended):
        return team_checker.check_galaxy(record, self.digest)


def job_for(plan, *arguments):
    return (GalaxyJob if plan.program == "galaxy" else TeamJob)(plan, *arguments)
