"""Tests `--network verbs` in the guest of guest.sh. `make verbs` starts it.

Emulation is slow and uneven, so nothing here is timed but the contract's deadline, made longer.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

INJECTOR = Path(__file__).resolve().parent.parent / "faults/injector"
sys.path.insert(0, str(INJECTOR))
from card_job import CardJob  # noqa: E402

SETTINGS = {"ORRERY_ERROR_DEADLINE": "60"}
# The injector's status if transfers were late, and all else was right.
ONLY_LATE = 3


class Program(CardJob):
    """Two machines, each with its own card."""

    def command(self, client_options):
        return client_options


def run_job(build, ranks_per_machine, command, settings=None, policy="stop"):
    """Returns the launchers' troubles, and all that the job has printed."""
    folder = Path(tempfile.mkdtemp())
    with closing(Program(build, folder, 2, ranks_per_machine, sorted(os.sched_getaffinity(0)))) as job:
        job.policy = policy
        job.start(command, SETTINGS | (settings or {}), False, True)
        troubles = job.wait(time.time() + 600)
    return troubles, "".join(each.read_text() for each in sorted(folder.glob("machine-*.log")))


def verdict(has_passed, output):
    if not has_passed or os.environ.get("VERBOSE"):
        print(output)
    return has_passed


def run_here(*command, **settings):
    return subprocess.run(
        command, env=os.environ | settings, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )


def with_a_card(build, action):
    with closing(Program(build, Path(tempfile.mkdtemp()), 1, 1, [])) as job:
        job.make_network()
        return action()


def conformance(build):
    done = with_a_card(build, lambda: run_here(build / "tests/net_test", "--gtest_filter=*/verbs*"))
    has_run = "PASSED" in done.stdout and "SKIPPED" not in done.stdout
    return verdict(done.returncode == 0 and has_run, done.stdout)


def refusals(build):
    """A host that can't use its card says why."""
    job = [build / "bin/orrery", "run", "--network", "verbs", "--ranks-per-machine", "1"]
    unprivileged = ["prlimit", "--memlock=8388608", "setpriv", "--bounding-set=-ipc_lock"]

    def attempts():
        subprocess.run(["ip", "address", "replace", "10.214.0.1/32", "dev", "lo"], check=True)
        elsewhere = ["--machines", "1", "--machine-index", "0", "--meet", "10.214.0.1:7000"]
        secret = {"ORRERY_SECRET": "0123456789abcdef" * 2}
        return {
            "raise `ulimit -l`": run_here(*unprivileged, *job, "--", build / "examples/hello"),
            "no active RDMA port has the address 10.214.0.1": run_here(
                *job, *elsewhere, "--listen", "10.214.0.1", "--", build / "examples/hello", **secret
            ),
        }

    return all(
        verdict(done.returncode != 0 and words in done.stdout, done.stdout)
        for words, done in with_a_card(build, attempts).items()
    )


def library(build):
    """The library's own tests, between two machines that share a card. One is of emulated times."""
    suites = "Registration.*:ChangingRegion.*:OneSided.*:Messages.*:BadInput.*:Strided.*"
    job = [build / "bin/orrery", "run", "--network", "verbs", "--bind", "none", "--machines", "2"]
    program = [build / "tests/rank_conformance", f"--gtest_filter={suites}-*UnderAProfile"]
    command = [*job, "--ranks-per-machine", "1", "--", *program]
    done = with_a_card(build, lambda: run_here(*command, **SETTINGS))
    return verdict(done.returncode == 0, done.stdout)


def aimed_faults(build, **settings):
    _, output = run_job(build, 2, [build / "tests/verbs_ranks"], settings, policy="continue")
    return verdict("WRONG" not in output and len(re.findall("has passed", output)) == 3, output)


def dead_cards(build):
    command = [build / "tests/verbs_ranks", "dead-cards"]
    _, output = run_job(build, 2, command, {"ORRERY_ERROR_DEADLINE": "15"}, policy="continue")
    return verdict(output.count("has passed") == 2 and "a queue pair of the card has failed" in output, output)


def larkspur(build, *options, program="orrery-bench", **settings):
    step = ["larkspur", "--scale", "0.02", "--compute-ms", "1", "--steps", "1", *options]
    step += ["--in-job"] if program == "orrery-bench" else []
    troubles, output = run_job(build, 2, [build / "bin" / program, *step], settings)
    return verdict(not troubles, output)


def recorded_faults(build):
    """The independent checker judges these, with three times the usual limits."""
    options = ["--build", build, "--records", "/run/faults", "--error-deadline", "15"]
    done = run_here(sys.executable, INJECTOR, "cards", *options)
    print(done.stdout.splitlines()[-1].partition(', "late"')[0])
    return verdict(done.returncode in (0, ONLY_LATE), done.stdout)


SHORT = {
    "conformance": conformance,
    "aimed-faults": aimed_faults,
    "larkspur-in-mpi": lambda build: larkspur(build, "--allocator", program="orrery-bench-openmpi"),
}
LONG = SHORT | {
    "refusals": refusals,
    "library": library,
    "larkspur": larkspur,
    "larkspur-in-allocator": lambda build: larkspur(build, "--allocator"),
    "larkspur-few-pins": lambda build: larkspur(build, "--allocator", ORRERY_PINNED_BYTES="4M"),
    "aimed-faults-unchecked": lambda build: aimed_faults(build, ORRERY_CHECKSUM="off"),
    "dead-cards": dead_cards,
    "recorded-faults": recorded_faults,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("--short", action="store_true", help="only the tests that CI runs")
    parser.add_argument("--only", nargs="+", choices=LONG)
    options = parser.parse_args()
    failures = 0
    for name in options.only or (SHORT if options.short else LONG):
        start = time.monotonic()
        has_passed = LONG[name](options.build.resolve())
        failures += not has_passed
        print(f"{name}: {'passed' if has_passed else 'FAILED'} in {time.monotonic() - start:.0f} s", flush=True)
    return min(failures, 1)


sys.exit(main())
