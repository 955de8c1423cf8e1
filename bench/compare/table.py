"""Turns the runs into medians, verdicts and Markdown."""

import statistics

from contenders import CONTENDERS
from experiments import BEST_PEER, ROWS


def number(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:#.{4 if 1 <= value < 2 else 3}g}"


def merged(*lists):
    """The runs of several invocations, each once."""
    runs = [run for some in lists for run in some]
    return [run for index, run in enumerate(runs) if run not in runs[:index]]


class Results:
    """`runs` are dictionaries: a scenario's figures, with its "experiment" and "contender"."""

    def __init__(self, runs):
        self.runs = runs
        self.contenders = [c for c in CONTENDERS if any(r["contender"] == c.name for r in runs)]
        self.rows = [row for row in ROWS if any(r["experiment"] == row.experiment for r in runs)]

    def select(self, experiment, contender):
        return [
            r for r in self.runs if (r["experiment"], r["contender"]) == (experiment, contender)
        ]

    def values(self, experiment, figure, contender):
        # An older baseline may not report every figure.
        runs = self.select(experiment, contender)
        return [run[figure] for run in runs if "failure" not in run and figure in run]

    def median(self, experiment, figure, contender):
        values = self.values(experiment, figure, contender)
        return statistics.median(values) if values else None

    def best_peer(self, row):
        """The peer with the best median, or None."""
        medians = [(self.median(row.experiment, row.figure, c.name), c) for c in self.contenders]
        found = [(median, c) for median, c in medians if c.peer and median is not None]
        best = max if row.higher_is_better else min
        return best(found, key=lambda pair: pair[0])[1] if found else None

    def yardstick(self, row):
        """What the row's targets are multiples of, if that was measured."""
        if row.yardstick is None:
            return 1
        if row.yardstick != BEST_PEER:
            return self.median("tcp", row.yardstick, "orrery")
        peer = self.best_peer(row)
        return peer and self.median(row.experiment, row.figure, peer.name)

    def verdict(self, row, contender):
        """A target is met by the median, and only if no run failed."""
        runs = self.select(row.experiment, contender)
        if contender not in row.targets or not runs:
            return ""
        bound = row.targets[contender]
        target = f"{'≥' if row.higher_is_better else '≤'} {bound}{' ×' if row.yardstick else ''}"
        if any("failure" in run for run in runs):
            return f"{target}: **missed**, as a run failed"
        if (base := self.yardstick(row)) is None:
            return f"{target}: not measured"
        reached = self.median(row.experiment, row.figure, contender) / base
        met = reached >= bound if row.higher_is_better else reached <= bound
        share = f"{reached:.2f}, " if row.yardstick else ""
        return f"{target}: {share}{'met' if met else '**missed**'}"

    def cell(self, row, contender):
        """The median, the worst run, and what became of the runs that gave no figure."""
        runs = self.select(row.experiment, contender)
        values = self.values(row.experiment, row.figure, contender)
        failures = [run["failure"] for run in runs if "failure" in run]
        parts = [number(statistics.median(values))] if values else []
        if len(values) > 1:
            parts[0] += f" ({number(min(values) if row.higher_is_better else max(values))})"
        if failures:
            parts.append(f"{len(failures)} of {len(runs)}: {failures[0]}")
        return "; ".join(parts)


def grid(header, lines):
    return "\n".join(
        "| " + " | ".join(cells) + " |" for cells in [header, ["---"] * len(header), *lines]
    )


def summary(results):
    """The comparison's table. A multiple is of the best peer's figure, or else of raw TCP's."""
    ours = [c for c in results.contenders if not c.peer]
    lines = []
    for row in results.rows:
        peer = results.best_peer(row)
        native, mpi = (results.verdict(row, name) for name in ("orrery", "mpi-over-orrery"))
        lines.append(
            [
                row.title,
                f"`{row.experiment}`",
                *(results.cell(row, contender.name) for contender in ours),
                f"{results.cell(row, peer.name)} {peer.title}" if peer else "",
                "; ".join(filter(None, [native, mpi and f"MPI {mpi}"])),
            ]
        )
    return grid(["Figure", "`NAME`", *(c.title for c in ours), "Best peer", "Target"], lines)


def everyone(results):
    lines = [
        [row.title, row.experiment, *(results.cell(row, c.name) for c in results.contenders)]
        for row in results.rows
    ]
    return grid(["Figure", "Experiment", *(c.title for c in results.contenders)], lines)


def markdown(results, conditions):
    return (
        f"{conditions}\nEach cell is the median of the runs, with the worst run in brackets.\n\n"
        f"{summary(results)}\n\n## Every contender\n\n{everyone(results)}\n"
    )
