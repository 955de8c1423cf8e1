"""Runs jobs of the recording client side by side, injects faults, and checks the records."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from fnmatch import fnmatch
from pathlib import Path

import card_job
import plans
import rerun_job
import schedule
import team_job
from faults import KillAgent
from host import Host
from job import Job
from team_plans import TeamPlan

START_UP = 5
# Between rounds: time for the job to be whole again, and for collectives to succeed.
RESPITE_AFTER_HARM = 6
RESPITE = 3
# After the last round: longer than the checker waits for a peer's return.
LAST_RESPITE = 8
WIND_DOWN = 25
NO_NAMESPACES = 77
# The checker's status if all that went wrong is that transfers were late.
ONLY_LATE = 3

interrupted = threading.Event()


def make_faults(plan, job):
    """They are written for the usual error deadline, and grow and shrink with the plan's."""
    rounds = [[make(job) for make in makers] for makers in plan.rounds]
    for faults in rounds:
        for fault in faults:
            fault.seconds *= plan.stretch
            fault.delay *= plan.stretch
    return rounds


def timetable(plan, rounds, first):
    """When each round begins, and when the job is to end."""
    slack = max(plan.stretch, 1)
    starts = [first]
    for faults in rounds:
        longest = max(fault.delay + fault.seconds + fault.aftermath for fault in faults)
        harmful = longest > 2 * plan.stretch or any(fault.what.startswith("kill") for fault in faults)
        starts.append(starts[-1] + longest + (RESPITE_AFTER_HARM if harmful else RESPITE) * slack)
    return starts[:-1], starts[-1] + (plan.least_seconds or LAST_RESPITE * slack)


def suffer(faults, when):
    """Returns what kept any of the faults from being injected."""
    first, *others = faults

    def follow(fault):
        fault.inject(first.round_start(when))

    with ThreadPoolExecutor(len(faults)) as pool:
        outcomes = [pool.submit(first.inject, when)]
        outcomes += [pool.submit(follow, fault) for fault in others]
    errors = filter(None, (outcome.exception() for outcome in outcomes))
    return [f"{error} {getattr(error, 'stderr', '')}" for error in errors]


@dataclass
class Run:
    """One job of a plan. Its name is "PLAN/JOB", as two plans may have jobs of the same name."""

    name: str
    plan: plans.Plan

    @property
    def has_team(self):
        """Such a job checks its own record, and gives the violations among its troubles."""
        return isinstance(self.plan, TeamPlan)

    @property
    def fault_count(self):
        return sum(map(len, self.plan.rounds))

    @property
    def seconds(self):
        return timetable(self.plan, make_faults(self.plan, None), START_UP)[1]


def inject(plan, job):
    """Returns what went wrong that the records can't show."""
    rounds = make_faults(plan, job)
    starts, end = timetable(plan, rounds, time.time() + START_UP)
    if plan.ends_with_first_round:
        end = starts[0]
    client_options = [*plan.client_options, "--until", end]
    # Only a leave that has lost its agent needs this evidence, and a probe could hide a late loss.
    if plan.ends_with_first_round and any(isinstance(fault, KillAgent) for fault in rounds[0]):
        client_options += ["--roll-call"]
    if plan.strangers_late:
        client_options += ["--strangers-from", starts[0] + 0.5]
    troubles = []
    try:
        job.start(client_options, plan.settings, plan.pinned, plan.spare_cores)
        for faults, start in zip(rounds, starts):
            if interrupted.wait(start - 0.5 - time.time()):
                break
            troubles += suffer(faults, start)
        if interrupted.wait(end - time.time()):
            return ["interrupted"]
        return troubles + job.wait(end + WIND_DOWN * max(plan.stretch, 1))
    finally:
        job.close()


def summary(fault_count, troubles):
    return json.dumps({"faults": fault_count, "violations": len(troubles)})


class Campaign:
    """Carries out the chosen runs, and prints each one's verdict as soon as it is known."""

    def __init__(self, runs, options):
        self.runs = runs
        self.options = options
        self.cores = sorted(os.sched_getaffinity(0))
        checker = options.build / "tests/faults-checker"
        self.checker = [checker, "--error-deadline", str(options.error_deadline)]
        self.host = Host(options.build, options.records, self.cores)
        self.start = time.time()
        self.reported = 0
        self.reporter = ThreadPoolExecutor(1)

    def carry_out_all(self):
        print(self.host, flush=True)
        with self.host.watching_for_stalls(), self.reporter:
            return sum(schedule.run_all(self.runs, self.cores, self._carry_out), [])

    def _carry_out(self, run, cores):
        if interrupted.is_set():
            return []
        plan = run.plan
        folder = self.options.records / run.name
        folder.mkdir(parents=True)
        shape = (self.options.build, folder, plan.machines, plan.ranks_per_machine, cores)
        try:
            if isinstance(plan, rerun_job.RerunPlan):
                job = rerun_job.job_for(plan, *shape)
            elif isinstance(plan, card_job.CardPlan):
                job = card_job.CardJob(*shape)
            else:
                job = team_job.job_for(plan, *shape) if run.has_team else Job(*shape)
            troubles = inject(plan, job)
        except (OSError, subprocess.CalledProcessError) as error:
            return [f"{folder}: {error}"]
        if not run.has_team:
            self.host.describe(job, plan.settings.get("ORRERY_NETWORK", "native"))
        self.reporter.submit(self._report, run, troubles)
        return troubles

    def _report(self, run, troubles):
        """The checker runs at the lowest priority here, as other jobs are still being timed."""
        command = ["chrt", "--idle", "0", *self.checker, self.options.records / run.name]
        if run.has_team:
            verdict = summary(run.fault_count, troubles)
        else:
            verdict = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
        self.reported += 1
        minutes, seconds = divmod(int(time.time() - self.start), 60)
        words = [f"[{minutes:2}:{seconds:02} {self.reported:2}/{len(self.runs)}]", run.name]
        print(*words, *verdict.splitlines()[-1:], *["TROUBLE"] * bool(troubles), flush=True)


def parse_options():
    parser = argparse.ArgumentParser(prog="tests/faults/injector", description=__doc__)
    names = ["all", *plans.BY_NAME]
    parser.add_argument("plans", nargs="+", choices=names, help="see tests/faults/README.md")
    parser.add_argument("--build", type=Path, default="build/release")
    parser.add_argument("--records", type=Path, help="default: BUILD/faults")
    parser.add_argument("--keep", action="store_true", help="keep the records of a run that passes")
    parser.add_argument("--seed", type=int, default=1, help="picks the targets and the order")
    parser.add_argument("--only", nargs="+", default=["*"], help="patterns for the jobs' names")
    parser.add_argument("--error-deadline", type=int, default=5, help="faults grow with it")
    options = parser.parse_args()
    options.build = options.build.resolve()
    options.records = (options.records or options.build / "faults").resolve()
    return options


def choose_runs(options):
    everything = [plan.__name__ for plan in plans.EVERYTHING]
    names = everything if "all" in options.plans else options.plans
    deadline = {"ORRERY_ERROR_DEADLINE": str(options.error_deadline)}
    return [
        Run(f"{name}/{plan.name}", replace(plan, settings=plan.settings | deadline))
        for name in names
        for plan in plans.BY_NAME[name](random.Random(options.seed))
        if any(fnmatch(plan.name, pattern) for pattern in options.only)
    ]


def main():
    options = parse_options()
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        print("Injecting faults needs root, to make network namespaces.")
        return NO_NAMESPACES
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: interrupted.set())

    runs = choose_runs(options)
    folders = [options.records / run.name for run in runs]
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)
    options.records.mkdir(parents=True, exist_ok=True)
    planned = sum(run.fault_count for run in runs)
    print(f"{planned} faults in {len(runs)} jobs, recorded in {options.records}", flush=True)
    campaign = Campaign(runs, options)
    troubles = campaign.carry_out_all()
    for trouble in troubles:
        print("TROUBLE", trouble, flush=True)

    recorded = [folder for folder in folders if (folder / "host.log").exists()]
    if runs and all(run.has_team for run in runs):
        print(summary(planned, troubles))
        status = 0
    else:
        least = sum(run.fault_count for run in runs if not run.has_team)
        command = [*campaign.checker, "--least-faults", str(least), *recorded]
        status = subprocess.run(command).returncode
    if troubles or status not in (0, ONLY_LATE):
        return 1
    if status == 0 and not options.keep:
        for folder in folders:
            shutil.rmtree(folder)
    return status


sys.exit(main())
