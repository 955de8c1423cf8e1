"""Times every feature over Orrery and on Open MPI in turn, and lists the ratios, worst first."""

import argparse
import collections
import json
import math
import random
import statistics
import sys
from typing import Iterator

from contenders import BUILD, CONTENDERS, Contender, Layout, start_orrery
from runner import run_once

PEER = "openmpi"
KNOWN = [
    *CONTENDERS,
    Contender("orrery-c", "Orrery in C", start_orrery, peer=False, environment=["BENCH_THROUGH_C=1"]),
]
# Each takes eight cores. The last has two ranks of four threads.
LAYOUTS = {
    "1x8": Layout(1, 8, 8),
    "2x4": Layout(2, 4, 4),
    "4x2": Layout(4, 2, 2),
    "2x1": Layout(2, 1, 4, 4),
}
# The microseconds of each run, by layout and case, and then by contender.
Times = dict[tuple[str, str], dict[str, list[float]]]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", default="", metavar="REGEX", help="the cases whose NAME/BYTES matches")
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument(
        "--contenders",
        nargs="+",
        choices=[contender.name for contender in KNOWN if contender.name != PEER],
        default=["mpi-over-orrery", "orrery", "orrery-c"],
    )
    parser.add_argument("--runs", type=int, default=3, help="of each contender (3)")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="chooses the lengths")
    parser.add_argument("--rows", type=int, help="how many to list (all)")
    return parser.parse_args()


def run(options: argparse.Namespace, layout: str, contender: Contender) -> Iterator[tuple[str, float]]:
    threads = LAYOUTS[layout].cores_per_rank
    arguments = ["features", "--json", "--seed", options.seed, "--threads", threads, "--case", options.only or "."]
    log = BUILD.parent / "compare" / "logs" / f"features.{layout}.{contender.name}.log"
    log.parent.mkdir(parents=True, exist_ok=True)
    command = contender.command(LAYOUTS[layout], arguments)
    figures = run_once(command, (0, math.inf), 600, 0.5 if contender.peer else 30, log)
    if "failure" in figures:
        sys.exit(f"{contender.title} at {layout}: {figures['failure']}. See {log}.")
    for name, by_length in figures.get("us", {}).items():
        yield from ((f"{name}/{length}", time) for length, time in by_length.items())


def measure(options: argparse.Namespace) -> Times:
    times: Times = collections.defaultdict(lambda: collections.defaultdict(list))
    chosen = [each for each in KNOWN if each.name in [*options.contenders, PEER]]
    for turn in range(options.runs):
        for layout in options.layouts:
            for contender in chosen:
                print(f"Run {turn + 1}, {layout}, {contender.title}", file=sys.stderr)
                for case, time in run(options, layout, contender):
                    times[layout, case][contender.name].append(time)
    return times


def cell(runs: list[float]) -> str:
    return f"{statistics.median(runs):.4g} ({min(runs):.4g} to {max(runs):.4g})"


def main() -> None:
    options = parse_options()
    rows = [
        (statistics.median(runs) / statistics.median(by_name[PEER]), name, *where, cell(runs), cell(by_name[PEER]))
        for where, by_name in measure(options).items()
        for name, runs in by_name.items()
        if name != PEER
    ]
    print("| Ratio | Contender | Layout | Case | us | Open MPI, us |\n|---|---|---|---|---|---|")
    for ratio, *rest in sorted(rows, reverse=True)[: options.rows]:
        print(f"| {ratio:.2f} | {' | '.join(rest)} |")
    summary: dict[str, object] = {"seed": options.seed}
    for name in options.contenders:
        if ratios := [row[0] for row in rows if row[1] == name]:
            summary[name] = {
                "cases": len(ratios),
                "geometric_mean": round(statistics.geometric_mean(ratios), 3),
                "over_twice": sum(ratio > 2 for ratio in ratios),
            }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
