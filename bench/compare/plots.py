"""The pictures that go with the table."""

import math

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

from table import number

matplotlib.rcParams.update({"font.size": 9, "axes.spines.top": False, "axes.spines.right": False})

COLOURS = {
    "orrery": "#d1495b",
    "mpi": "#edae49",
    "baseline": "#e8b4bc",
    "openmpi": "#00798c",
    "mpich": "#66717e",
}
DASHES = {"thread": "--", "roaming": "-.", "testsome": ":", "host-tcp": ":"}


def colour(contender):
    return COLOURS[contender.name.partition("-")[0]]


def plot_steps(results, path):
    """How the steps of all runs are spread, so that the tails show."""
    settings = [s for s in ("full", "reference") if any(r.experiment == s for r in results.rows)]
    if not settings:
        return
    figure = Figure(figsize=(2 + 5 * len(settings), 4), layout="constrained")
    for setting, axes in zip(settings, figure.subplots(1, len(settings), squeeze=False)[0]):
        for contender in results.contenders:
            runs = results.values(setting, "each_step", contender.name)
            if ratios := sorted(ratio for run in runs for ratio in run["ratio"]):
                shares = [100 * count / len(ratios) for count in range(len(ratios) + 1)]
                ratios.insert(0, ratios[0])
                style = DASHES.get(contender.name.partition("-")[2], "-")
                axes.step(
                    ratios,
                    shares,
                    style,
                    where="post",
                    color=colour(contender),
                    label=contender.title,
                )
        axes.set(title=f"Larkspur, {setting} setting", xscale="log", ylim=(0, 101))
        axes.set(xlabel="step time over compute time (1 is free)", ylabel="% of steps at or below")
        axes.set_xticks([t for t in (1, 1.2, 1.5, 2, 3, 5, 10, 30) if t <= axes.get_xlim()[1]])
        axes.xaxis.set(major_formatter=StrMethodFormatter("{x:g}"), minor_formatter=NullFormatter())
    # The settings have different peers, so the legend gathers the lines of all.
    lines = {line.get_label(): line for axes in figure.axes for line in axes.lines}
    axes.legend(handles=lines.values(), loc="center left", bbox_to_anchor=(1, 0.5), frameon=False)
    figure.savefig(path, dpi=120)


def plot_row(results, row, axes):
    """Bars for the medians, and a dot for each run."""
    present = [c for c in results.contenders if results.values(row.experiment, row.figure, c.name)]
    medians = [results.median(row.experiment, row.figure, c.name) for c in present]
    bars = axes.barh([c.title for c in present], medians, color=[colour(c) for c in present])
    axes.bar_label(bars, [number(median) for median in medians], padding=8, fontsize=8)
    for position, contender in enumerate(present):
        values = results.values(row.experiment, row.figure, contender.name)
        axes.plot(values, [position] * len(values), ".", color="black", markersize=3)
    if max(medians) > 50 * min(medians):
        axes.set_xscale("log")
    axes.margins(x=0.2)
    axes.invert_yaxis()
    axes.set_title(f"{row.title}\n({'more' if row.higher_is_better else 'less'} is better)")


def plot_figures(results, path):
    rows = [row for row in results.rows if row.targets and results.best_peer(row)]
    if not rows:
        return
    columns = min(3, len(rows))
    lines = math.ceil(len(rows) / columns)
    figure = Figure(figsize=(4.6 * columns, 2.8 * lines), layout="constrained")
    for index, row in enumerate(rows):
        plot_row(results, row, figure.add_subplot(lines, columns, index + 1))
    figure.savefig(path, dpi=100)
