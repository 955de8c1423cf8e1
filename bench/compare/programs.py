"""Runs Debian's OpenFOAM, GROMACS, Quantum ESPRESSO and LAMMPS over Orrery and under Open MPI's own
mpirun in turn, with a rank on every core. It compares their answers and their whole wall times."""

import argparse
import math
import os
import re
import shlex
import shutil
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from contenders import BASELINE_VARIABLE, BUILD, HERE, Layout, Words, baseline_run, openmpi_run, orrery_run, placement
from runner import EXIT_STATUS, sandboxed, watch

INPUTS = HERE.parent / "programs"
PACKAGES = "openfoam gromacs quantum-espresso quantum-espresso-data lammps"
ENVIRONMENT = {"OMP_NUM_THREADS": "1", "WM_PROJECT_DIR": "/usr/share/openfoam"}
ENVIRONMENT |= {"GMX_MAXBACKUP": "-1"}
# These programs don't bind themselves to the cores that rank.sh names.
BIND = ["bash", "-c", 'exec taskset --cpu-list "${BENCH_RANK_CORES// /,}" "$@"', "sh"]


@dataclass(frozen=True)
class Program:
    name: str
    preparation: list[str]
    command: str
    # The first group of each match in the output is one number of the answer.
    answer: str
    # It is relative. The two libraries may add up a reduction in different orders.
    tolerance: float
    # The file that has the answer, if the standard output doesn't.
    log: str = ""


PROGRAMS = [
    Program(
        "openfoam",
        ["blockMesh", "decomposePar"],
        "icoFoam -parallel",
        r"Courant Number mean: (\S+)",
        1e-6,
    ),
    Program(
        "gromacs",
        ["gmx genconf -f /usr/share/gromacs/top/spc216.gro -nbox 3 3 3 -o conf.gro", "gmx grompp"],
        "gmx_mpi mdrun -ntomp 1 -pin off -dlb no -notunepme -noconfout",
        r"\n +Total Energy.*\n +(\S+)",
        1e-4,
        log="md.log",
    ),
    Program("espresso", [], "pw.x -input silicon.in", r"! +total energy += +(\S+)", 1e-9),
    Program("lammps", [], "lmp -in liquid.in -log none", r"\n +\d+ +32000 +(\S+)", 1e-12),
]


def prepare(program: Program, layout: Layout, output: Path) -> Path:
    folder = output / f"{program.name}-{layout.machines}x{layout.ranks_per_machine}"
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(INPUTS / program.name, folder)
    # OpenFOAM's input takes the shape of its decomposition from these.
    os.environ["BENCH_RANKS"] = str(layout.ranks())
    os.environ["BENCH_MACHINES"] = str(layout.machines)
    os.environ["BENCH_PAIRS_PER_MACHINE"] = str(layout.ranks_per_machine // 2)
    with open(folder / "preparation.log", "w") as log:
        for command in map(shlex.split, program.preparation):
            subprocess.run(command, cwd=folder, stdout=log, stderr=log, check=True)
    return folder


def run(program: Program, launcher: Words, log: Path, limit: float) -> tuple[float, list[float]]:
    """The wall time in seconds and the answer. A run that fails ends the comparison."""
    command = sandboxed([*map(str, launcher), *shlex.split(program.command)])
    with open(log, "w") as errors:
        start = time.monotonic()
        process = subprocess.Popen(
            command, cwd=log.parent, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors
        )
        output = watch(process, limit, limit)
        seconds = time.monotonic() - start
        process.communicate()
        errors.write(output)
    if not (status := EXIT_STATUS.search(output)) or status[1] != "0":
        sys.exit(f"{program.name} has failed, or was not done in {limit:.0f} s. See {log}.")
    if program.log:
        output = (log.parent / program.log).read_text()
    return seconds, [float(number) for number in re.findall(program.answer, output)]


def agree(ours: list[float], theirs: list[float], tolerance: float) -> bool:
    close = (math.isclose(one, other, rel_tol=tolerance) for one, other in zip(ours, theirs))
    return len(ours) == len(theirs) > 0 and all(close)


def spread(times: list[float]) -> str:
    return f"{statistics.median(times):.2f} ({min(times):.2f} to {max(times):.2f})"


def compare(program: Program, layout: Layout, options: argparse.Namespace) -> float:
    """Prints a row of the table, and gives its ratio."""
    folder = prepare(program, layout, options.output.resolve())
    launchers = {
        "orrery": orrery_run(layout),
        "openmpi": ["env", *placement(layout, False), *openmpi_run(layout), *BIND],
    }
    if BASELINE_VARIABLE in os.environ:
        launchers["baseline"] = baseline_run(layout)
    times: dict[str, list[float]] = {name: [] for name in launchers}
    for turn in range(1, options.runs + 1):
        answers = {}
        for name, launcher in launchers.items():
            log = folder / f"{name}.{turn}.log"
            seconds, answers[name] = run(program, launcher, log, options.time_limit)
            times[name].append(seconds)
        if not agree(answers["orrery"], answers["openmpi"], program.tolerance):
            sys.exit(f"The answers of {program.name} differ: {answers}")
    ratio = statistics.median(times["orrery"]) / statistics.median(times["openmpi"])
    cells = [folder.name, spread(times["orrery"]), spread(times["openmpi"]), f"{ratio:.2f}"]
    if "baseline" in times:
        cells.append(spread(times["baseline"]))
    print("|", " | ".join(cells), "|", flush=True)
    return ratio


def full_layout(text: str) -> Layout:
    machines, ranks = map(int, text.split("x"))
    if ranks % 2 != 0:
        raise argparse.ArgumentTypeError("a machine needs an even number of ranks")
    return Layout(machines, ranks, ranks)


def main() -> None:
    names = [program.name for program in PROGRAMS]
    usual = [full_layout("2x4"), full_layout("3x8")]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", nargs="+", choices=names, default=names)
    parser.add_argument("--layouts", nargs="+", type=full_layout, default=usual, metavar="MxR")
    parser.add_argument("--runs", type=int, default=3, help="of each contender (3)")
    parser.add_argument("--time-limit", type=float, default=120, help="seconds for a run (120)")
    parser.add_argument("--output", type=Path, default=BUILD.parent / "programs", metavar="FOLDER")
    options = parser.parse_args()
    chosen = [program for program in PROGRAMS if program.name in options.programs]
    if not all(shutil.which(program.command.split()[0]) for program in chosen):
        sys.exit(f"The programs are missing. Run: apt-get install {PACKAGES}")
    if (needed := max(map(Layout.ranks, options.layouts))) > len(os.sched_getaffinity(0)):
        sys.exit(f"That needs {needed} cores. Choose smaller --layouts.")

    os.environ.update(ENVIRONMENT)
    titles = ["Program", "Over Orrery, s", "Open MPI, s", "Ratio"]
    if BASELINE_VARIABLE in os.environ:
        titles.append("Over the baseline, s")
    print("|", " | ".join(titles), "|\n" + "|---" * len(titles) + "|", flush=True)
    for layout in options.layouts:
        ratios = [compare(program, layout, options) for program in chosen]
        print(f"| Geometric mean | | | {statistics.geometric_mean(ratios):.2f} |")


if __name__ == "__main__":
    main()
