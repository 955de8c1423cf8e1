"""Runs jobs of the recording client side by side, injects faults, and checks the records."""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

import plans
from job import Job

START_UP = 5
# Between rounds: time for the job to be whole again, and for collectives to succeed.
RESPITE_AFTER_HARM = 6
RESPITE = 3
# After the last round: longer than the checker waits for a peer's return.
LAST_RESPITE = 8
WIND_DOWN = 25
NO_NAMESPACES = 77

interrupted = threading.Event()


def timetable(rounds, first):
    """When each round begins, and when the last is over."""
    starts = [first]
    for faults in rounds:
        longest = max(fault.delay + fault.seconds + fault.aftermath for fault in faults)
        harmful = longest > 2 or any(fault.what.startswith("kill") for fault in faults)
        starts.append(starts[-1] + longest + (RESPITE_AFTER_HARM if harmful else RESPITE))
    return starts[:-1], starts[-1]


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


def carry_out(plan, options):
    """Returns what went wrong that the records can't show."""
    job = Job(options.build, options.records / plan.name, plan.machines, plan.ranks_per_machine)
    rounds = [[make(job) for make in makers] for makers in plan.rounds]
    starts, end = timetable(rounds, time.time() + START_UP)
    end += plan.least_seconds or LAST_RESPITE
    if plan.ends_with_first_round:
        end = starts[0]
    client_options = [*plan.client_options, "--until", end]
    if plan.strangers_late:
        client_options += ["--strangers-from", starts[0] + 0.5]
    troubles = []
    try:
        job.start(client_options, plan.settings, plan.pinned)
        for faults, start in zip(rounds, starts):
            if interrupted.wait(start - 0.5 - time.time()):
                break
            troubles += suffer(faults, start)
        if interrupted.wait(end - time.time()):
            return ["interrupted"]
        return troubles + job.wait(end + WIND_DOWN)
    finally:
        job.close()


def parse_options():
    cores = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(prog="tests/faults/injector", description=__doc__)
    names = ["full", "short", "wide", "envelopes", "forsaken", "compute", "overload"]
    names += ["collectives", "strained", "profiles", "piles"]
    parser.add_argument("plan", choices=names, help="see docs/promises-checked.md")
    parser.add_argument("--build", type=Path, default="build/release")
    parser.add_argument("--records", type=Path, help="default: BUILD/faults/PLAN")
    parser.add_argument("--keep", action="store_true", help="keep the records of a run that passes")
    parser.add_argument("--seed", type=int, default=1, help="picks the targets and the order")
    parser.add_argument("--jobs", type=int, default=max(2, cores // 2), help="how many run at once")
    parser.add_argument("--only", default="*", help="a pattern for the names of the jobs to run")
    options = parser.parse_args()
    options.build = options.build.resolve()
    options.records = (options.records or options.build / "faults" / options.plan).resolve()
    return options


def main():
    options = parse_options()
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        print("Injecting faults needs root, to make network namespaces.")
        return NO_NAMESPACES
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: interrupted.set())
    if options.plan == "overload":
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-6:])

    chosen = getattr(plans, options.plan)(random.Random(options.seed))
    chosen = [plan for plan in chosen if fnmatch(plan.name, options.only)]
    folders = [options.records / plan.name for plan in chosen]
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)
    planned = sum(len(faults) for plan in chosen for faults in plan.rounds)
    print(f"{planned} faults in {len(chosen)} jobs, recorded in {options.records}", flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        together = [plan for plan in chosen if not plan.alone]
        troubles = sum(pool.map(lambda plan: carry_out(plan, options), together), [])
    troubles += sum((carry_out(plan, options) for plan in chosen if plan.alone), [])
    for trouble in troubles:
        print("TROUBLE", trouble, flush=True)

    checker = [options.build / "tests/faults-checker", "--least-faults", str(planned), *folders]
    passed = subprocess.run(checker).returncode == 0 and not troubles
    if passed and not options.keep:
        for folder in folders:
            shutil.rmtree(folder)
    return 0 if passed else 1


sys.exit(main())
