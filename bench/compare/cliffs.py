"""Looks for workloads beside the Larkspur step on which Orrery does badly against its peers.

With two spare cores a machine, Orrery may add to the compute half of what the best peer adds.
With none, its step may be as long as the best peer's. The exit status is 1 if a workload misses.
"""

import argparse
import math
import os
import sys
from dataclasses import dataclass
from pathlib import Path

import workloads
from contenders import BUILD, CONTENDERS, Layout
from runner import run_once
from table import Results, grid, number

# Enough to tell that the machines don't share memory. The exact share depends on the workload.
TCP_SHARE = (0.1, math.inf)
# Unless --steps is given, a run has this much compute, in at least five steps.
RUN_MS = 300
BY_NAME = {contender.name: contender for contender in CONTENDERS}


@dataclass(frozen=True)
class Setting:
    name: str
    spare_cores: int
    # Orrery's figure may be at most `share` times the best peer's.
    figure: str
    share: float
    # The peers that have been the best in this setting. The variations meet only the first, as the
    # second is no better there by more than a few percent, and MPICH doesn't finish deep queues.
    rivals: tuple

    def layout(self, machines, threads_per_machine, threads_per_rank):
        ranks = max(1, threads_per_machine // threads_per_rank)
        cores = ranks * threads_per_rank + self.spare_cores
        return Layout(machines, ranks, cores, cores_per_rank=threads_per_rank)


SETTINGS = {
    "reference": Setting("reference", 2, "added_ms_p50", 0.5, ("openmpi-thread", "openmpi")),
    "full": Setting("full", 0, "step_ms_p50", 1, ("openmpi", "mpich")),
}
# Over TCP, Open MPI has no windows for a program with threads.
RIVALS_WITH_THREADS = ("mpich",)


@dataclass(frozen=True)
class Judgement:
    verdict: str
    # How far Orrery is above its allowance, as a share of the peer's step. A ratio of the added
    # times would instead put first the workloads to which nobody adds anything.
    excess: float
    peer: str | None = None

    def passed(self):
        return self.excess <= 0


def judge(setting, runs):
    """`runs` are those of one workload in one setting, by Orrery and by its peers."""
    results = Results(runs)

    def median(contender, figure=setting.figure):
        return results.median(runs[0]["experiment"], figure, contender)

    for run in runs:
        if run["contender"] == "orrery" and ("failure" in run or run["exit_status"] != 0):
            return Judgement(f"**failed**: {run.get('failure', 'it ended badly')}", math.inf)
    peers = [c.name for c in results.contenders if c.peer and median(c.name) is not None]
    if not peers:
        return Judgement("not judged, as no peer finished", -math.inf)
    peer = min(peers, key=median)
    excess = (median("orrery") - setting.share * median(peer)) / median(peer, "step_ms_p50")
    multiple = f"≤ {setting.share} ×: {median('orrery') / median(peer):.2f}"
    return Judgement(f"{multiple}, {'met' if excess <= 0 else '**missed**'}", excess, peer)


class Case:
    """One workload in one setting."""

    def __init__(self, workload, setting, options):
        self.name = f"{workload.name}.{setting.name}"
        self.setting = setting
        self.layout = setting.layout(
            options.machines, options.ranks_per_machine, workload.threads()
        )
        steps = options.steps or max(5, round(RUN_MS / workload.options["compute-ms"]))
        self.arguments = ["larkspur", *workload.arguments(), f"--steps={steps}"]
        rivals = setting.rivals if options.random else setting.rivals[:1]
        if workload.threads() > 1:
            rivals = RIVALS_WITH_THREADS
        self.contenders = [BY_NAME[name] for name in ("orrery", *(options.peers or rivals))]
        self.runs = []

    def judgement(self):
        return judge(self.setting, self.runs)

    def cell(self, contender):
        medians = [
            Results(self.runs).median(self.name, figure, contender)
            for figure in ("step_ms_p50", "added_ms_p50")
        ]
        return "" if None in medians else "{} (+{})".format(*map(number, medians))

    def line(self):
        judgement = self.judgement()
        peer = judgement.peer and f"{self.cell(judgement.peer)} {BY_NAME[judgement.peer].title}"
        return [self.name, self.cell("orrery"), peer or "", judgement.verdict]

    def command(self):
        return " ".join(["orrery", "bench", *self.arguments, *self.layout.arguments()])


class Search:
    def __init__(self, options):
        self.options = options
        # The first run's calibration serves for all, so that every contender does the same work.
        self.work_rate = 0

    def take_turn(self, case, turn):
        for contender in case.contenders:
            arguments = [*case.arguments, "--json", "--seed", turn, "--work-rate", self.work_rate]
            command = contender.command(case.layout, arguments)
            log = self.options.output / f"{case.name}.{contender.name}.{turn}.log"
            time_limit = self.options.time_limit
            run = run_once(command, TCP_SHARE, time_limit, contender.time_to_exit(), log)
            self.work_rate = self.work_rate or run.get("work_rate", 0)
            case.runs.append(run | {"experiment": case.name, "contender": contender.name})

    def run(self, cases):
        for case in cases:
            for turn in range(1, self.options.runs + 1):
                self.take_turn(case, turn)
            print(*case.line(), sep=" | ", file=sys.stderr)


def report(cases):
    """The table has the worst case first."""
    cases = sorted(cases, key=lambda case: -case.judgement().excess)
    missed = [case for case in cases if not case.judgement().passed()]
    header = ["Workload and setting", "Orrery's step (added), ms", "Best peer's", "Rule"]
    return "\n".join(
        [
            grid(header, [case.line() for case in cases]),
            f"\n{len(missed)} of {len(cases)} missed.",
            *(f"\n{case.name}:\n    {case.command()}" for case in missed),
        ]
    )


def names_among(known):
    def parse(text):
        if unknown := set(text.split(",")) - set(known):
            raise argparse.ArgumentTypeError(f"unknown: {', '.join(unknown)}")
        return text.split(",")

    return {"type": parse, "metavar": "A,B"}


def parse_options():
    parser = argparse.ArgumentParser(prog="make cliffs", description=__doc__)
    add = parser.add_argument
    names = [workload.name for workload in workloads.variations(1)]
    peers = [contender.name for contender in CONTENDERS if contender.peer]
    add("--random", type=int, metavar="COUNT", help="draw workloads, in place of the variations")
    add("--seed", type=int, default=1, help="of the first workload that is drawn (1)")
    add("--only", **names_among(names), help="these variations, such as hot-ranks+long-chain")
    add("--size", type=float, default=0.25, help="of a variation's step and traffic (0.25)")
    add("--settings", **names_among(SETTINGS), default=list(SETTINGS), help=", ".join(SETTINGS))
    add("--peers", **names_among(peers), help="in place of the usual best: " + ", ".join(peers))
    add("--machines", type=int, default=3, help="(3)")
    add("--ranks-per-machine", type=int, default=8, help="or threads, if ranks have several (8)")
    add("--runs", type=int, default=1, help="of each contender (1)")
    add("--steps", type=int, help=f"in a run (at least 5, and {RUN_MS} ms of compute)")
    add("--time-limit", type=float, default=20, help="seconds for a run (20)")
    add("--output", type=Path, default=BUILD.parent / "cliffs", metavar="FOLDER")
    return parser.parse_args()


def chosen_workloads(options):
    if options.random:
        return [workloads.drawn(options.seed + index) for index in range(options.random)]
    every = workloads.variations(options.size)
    return [workload for workload in every if not options.only or workload.name in options.only]


def main():
    options = parse_options()
    settings = [SETTINGS[name] for name in options.settings]
    cases = [Case(w, setting, options) for setting in settings for w in chosen_workloads(options)]
    needed = max(case.layout.machines * case.layout.cores_per_machine for case in cases)
    if needed > len(os.sched_getaffinity(0)):
        return f"This needs {needed} cores. Try fewer --machines, or --settings full."
    options.output.mkdir(parents=True, exist_ok=True)
    Search(options).run(cases)
    (options.output / "table.md").write_text(report(cases) + "\n")
    print(f"The table and the logs are in {options.output}", file=sys.stderr)
    print(report(cases))
    return 0 if all(case.judgement().passed() for case in cases) else 1


if __name__ == "__main__":
    sys.exit(main())
