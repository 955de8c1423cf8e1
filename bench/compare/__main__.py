"""Runs Orrery and its peers in turn, and writes a table, the raw figures and plots."""

import argparse
import collections
import json
import os
import shlex
import sys
from pathlib import Path

import plots
import table
from contenders import BASELINE_VARIABLE, BUILD, CONTENDERS
from experiments import (
    COLLECTIVES,
    EXPERIMENTS,
    FURTHER,
    ONE_WAY,
    RATES,
    SMALL,
    STENCILS,
    STRIDED,
    USUAL,
    VARIATIONS,
    WAITING,
)
from runner import run_once


def some_of(candidates, default, **groups):
    """An option that takes names, of candidates or of groups of them, with commas between."""
    by_name = {candidate.name: [candidate] for candidate in candidates} | groups

    def parse(text):
        if unknown := set(text.split(",")) - set(by_name):
            raise argparse.ArgumentTypeError(f"unknown: {', '.join(unknown)}")
        return [candidate for name in text.split(",") for candidate in by_name[name]]

    return {"type": parse, "default": default, "metavar": "A,B", "help": ", ".join(by_name)}


def parse_options():
    parser = argparse.ArgumentParser(prog="bench/compare", description=__doc__)
    present = [c for c in CONTENDERS if "baseline" not in c.name or BASELINE_VARIABLE in os.environ]
    peers = [contender for contender in present if contender.peer]
    groups = {"small": SMALL, "variations": VARIATIONS, "waiting": WAITING, "strided": STRIDED}
    groups |= {"one-way": ONE_WAY, "rates": RATES, "stencils": STENCILS, "collectives": COLLECTIVES}
    parser.add_argument("--experiments", **some_of(EXPERIMENTS, USUAL, **groups, **FURTHER))
    parser.add_argument("--contenders", **some_of(present, present, peers=peers))
    parser.add_argument(
        "--best-peers", action="store_true", help="leave out the peers that have lost before"
    )
    parser.add_argument("--runs", type=int, default=3, help="of each contender (3)")
    parser.add_argument("--steps", type=int, default=300, help="in a run of Larkspur (300)")
    parser.add_argument("--peer-steps", type=int, help="the same for the peers, if fewer")
    parser.add_argument("--extra", default="", help="for every scenario: --extra='--scale 0.1'")
    parser.add_argument("--time-limit", type=float, default=120, help="seconds for a run (120)")
    parser.add_argument("--step-limit", type=float, default=10, help="more, for each step (10)")
    parser.add_argument("--output", type=Path, default=BUILD.parent / "compare", metavar="FOLDER")
    parser.add_argument("--resume", action="store_true", help="keep the runs that are there")
    parser.add_argument(
        "--merge",
        type=Path,
        nargs="+",
        default=[],
        metavar="RUNS.JSON",
        help="add these runs; with --runs 0, only make their table",
    )
    options = parser.parse_args()
    options.peer_steps = options.peer_steps or options.steps
    return options


def fits(experiment):
    needed = experiment.layout.machines * experiment.layout.cores_per_machine
    if needed > len(os.sched_getaffinity(0)):
        print(f"Leaving out {experiment.name}, which needs {needed} cores.", file=sys.stderr)
        return False
    return True


def schedule(options):
    """Within an experiment the contenders take turns, so that a slow spell hits them all."""
    for experiment in filter(fits, options.experiments):
        for turn in range(1, options.runs + 1):
            for contender in filter(experiment.suits, options.contenders):
                has_lost = contender.peer and contender.name not in experiment.rivals
                if not (options.best_peers and has_lost):
                    yield experiment, contender, turn


def measure(options, experiment, contender, turn, runs):
    arguments = [*experiment.arguments, "--json", "--seed", turn, *shlex.split(options.extra)]
    time_limit = options.time_limit
    if experiment.arguments[0] == "larkspur":
        steps = options.peer_steps if contender.peer else options.steps
        arguments += ["--steps", steps]
        time_limit += steps * options.step_limit
    # The first run's calibration serves for all, so that every contender does the same work.
    if rates := [run["work_rate"] for run in runs if "work_rate" in run]:
        arguments += ["--work-rate", rates[0]]
    command = contender.command(experiment.layout, arguments)
    log = options.output / "logs" / f"{experiment.name}.{contender.name}.{turn}.log"
    # Orrery has to end well, and so is given time to.
    time_to_exit = 0.5 if contender.peer else 30
    return run_once(command, experiment.tcp_share, time_limit, time_to_exit, log)


def describe(options, runs):
    counts = collections.Counter((run["experiment"], run["contender"]) for run in runs)
    text = f"Runs of each contender: {span(counts.values())}."
    if steps := [run["steps"] for run in runs if "steps" in run]:
        text += f" Larkspur steps in a run: {span(steps)}."
        text += " A true p99 takes 300." if min(steps) < 300 else ""
    return text + (f" With `{options.extra}`." if options.extra else "")


def span(numbers):
    return " to ".join(map(str, sorted({min(numbers), max(numbers)})))


def save(runs, path):
    path.write_text("[\n" + ",\n".join(map(json.dumps, runs)) + "\n]\n")


def main():
    options = parse_options()
    (options.output / "logs").mkdir(parents=True, exist_ok=True)
    saved = options.output / "runs.json"
    earlier = [saved] if options.resume and saved.exists() else []
    runs = table.merged(*(json.loads(path.read_text()) for path in earlier + options.merge))

    # Progress goes to the standard error, so that the standard output is the table alone.
    for experiment, contender, turn in schedule(options):
        identity = {"experiment": experiment.name, "contender": contender.name, "turn": turn}
        if any(identity.items() <= run.items() for run in runs):
            continue
        print(
            f"{experiment.name}, run {turn}, {contender.title}", end="", file=sys.stderr, flush=True
        )
        run = identity | measure(options, experiment, contender, turn, runs)
        runs.append(run)
        save(runs, saved)
        latest = table.Results([run])
        cells = run.get("failure") or " / ".join(
            latest.cell(r, contender.name) for r in latest.rows
        )
        print(f", {run['wall_s']:.0f} s: {cells}", file=sys.stderr)
    if not runs:
        return "Nothing was run."

    save(runs, saved)
    results = table.Results(runs)
    (options.output / "table.md").write_text(table.markdown(results, describe(options, runs)))
    plots.plot_steps(results, options.output / "steps.png")
    plots.plot_figures(results, options.output / "figures.png")
    print(f"The table, plots, runs and logs are in {options.output}", file=sys.stderr)
    print(table.summary(results))
    ours = [run for run in runs if "orrery" in run["contender"]]
    failed = [run for run in ours if "failure" in run or run["exit_status"] != 0]
    return f"{len(failed)} runs of Orrery failed." if failed else 0


if __name__ == "__main__":
    sys.exit(main())
