"""The libraries that are compared, and how each is started on the same simulated machines."""

import functools
import os
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable, Sequence

HERE = Path(__file__).resolve().parent
BUILD = HERE.parents[1] / "build" / "release"
ORRERY = BUILD / "bin" / "orrery"
# Names the `orrery` command of another version, which then takes part as the baseline.
BASELINE_VARIABLE = "BENCH_BASELINE"

# A command line, whose words are made strings last.
Words = Sequence[object]


@dataclass(frozen=True)
class Layout:
    machines: int
    ranks_per_machine: int
    cores_per_machine: int
    cores_per_rank: int = 1

    def ranks(self) -> int:
        return self.machines * self.ranks_per_machine

    def arguments(self) -> list[str]:
        given = dict(vars(self))
        if self.cores_per_rank == 1:
            del given["cores_per_rank"]  # A baseline may not know it.
        return [f"--{name.replace('_', '-')}={value}" for name, value in given.items()]

    def hosts(self) -> str:
        """In the form that both mpiruns take. machine.sh gives the addresses their meaning."""
        return ",".join(f"10.0.0.{n + 1}:{self.ranks_per_machine}" for n in range(self.machines))


@functools.cache
def cores_by_rank(layout: Layout, binding: str) -> dict[int, set[str]]:
    """Asks Orrery's launcher where it puts each rank, so that the peers get exactly those cores."""
    script = "import os; print(os.environ['ORRERY_RANK'], *os.sched_getaffinity(0))"
    command = [str(ORRERY), "run", *layout.arguments(), "--bind", binding, "--", sys.executable, "-c"]
    lines = subprocess.check_output([*command, script], text=True).splitlines()
    return {int(rank): set(cores) for rank, *cores in map(str.split, lines)}


def placement(layout: Layout, threads_roam: bool) -> list[str]:
    """The variables for machine.sh and rank.sh. Progress threads get the cores that Orrery's agent
    would, or with `threads_roam` any of their machine's."""
    own, whole = cores_by_rank(layout, "core"), cores_by_rank(layout, "machine")
    taken = set().union(*own.values())
    variables = {}
    for rank, machine in whole.items():
        variables[f"BENCH_MACHINE_CORES_{rank // layout.ranks_per_machine}"] = machine
        variables[f"BENCH_RANK_CORES_{rank}"] = own[rank]
        variables[f"BENCH_THREAD_CORES_{rank}"] = (
            machine if threads_roam else machine - taken or machine
        )
    return [f"{name}={' '.join(sorted(cores))}" for name, cores in variables.items()]


def mpi_program(name: str, arguments: Words) -> Words:
    return [
        BUILD / "bin" / f"orrery-bench-{name}",
        *arguments,
        "--launched-at",
        time.monotonic_ns(),
    ]


def start_orrery(layout: Layout, arguments: Words) -> Words:
    return [ORRERY, "bench", *arguments, *layout.arguments()]


def start_baseline(layout: Layout, arguments: Words) -> Words:
    return [os.environ[BASELINE_VARIABLE], *start_orrery(layout, arguments)[1:]]


def orrery_run(layout: Layout) -> Words:
    return [ORRERY, "run", *layout.arguments(), "--mpi-transport", "orrery", "--"]


def start_mpi_over_orrery(layout: Layout, arguments: Words) -> Words:
    return [*orrery_run(layout), *mpi_program("openmpi", arguments)]


def baseline_run(layout: Layout) -> Words:
    return [os.environ[BASELINE_VARIABLE], *orrery_run(layout)[1:]]


def start_mpi_over_baseline(layout: Layout, arguments: Words) -> Words:
    return [*baseline_run(layout), *mpi_program("openmpi", arguments)]


def openmpi_run(layout: Layout) -> Words:
    parameters = {
        "pml": "ob1",
        "btl": "self,vader,tcp",
        "osc": "sm,pt2pt",
        "btl_tcp_if_include": "net0",
        "oob_tcp_if_include": "net0",
        "plm_rsh_agent": HERE / "machine.sh",
        "plm_rsh_no_tree_spawn": 1,
        "rtc_hwloc_vmhole": "none",
    }
    command = ["mpirun.openmpi", "--allow-run-as-root", "--bind-to", "none"]
    for name, value in parameters.items():
        command += ["--mca", name, str(value)]
    command += ["--host", layout.hosts(), "-n", str(layout.ranks())]
    return [*command, HERE / "rank.sh"]


def start_openmpi(layout: Layout, arguments: Words) -> Words:
    return [*openmpi_run(layout), *mpi_program("openmpi", arguments)]


def start_mpich(layout: Layout, arguments: Words) -> Words:
    command = ["mpiexec.mpich", "-launcher", "rsh", "-launcher-exec", HERE / "machine.sh"]
    command += ["-localhost", "127.0.0.1", "-genv", "UCX_NET_DEVICES", "net0"]
    command += ["-hosts", layout.hosts(), "-n", str(layout.ranks())]
    return [*command, HERE / "rank.sh", *mpi_program("mpich", arguments)]


@dataclass(frozen=True)
class Contender:
    name: str
    title: str
    start: Callable[[Layout, Words], Words]
    peer: bool = True
    environment: list[str] = field(default_factory=list)
    testsome: bool = False
    threads_roam: bool = False

    def command(self, layout: Layout, arguments: Words) -> list[str]:
        variables = self.environment + (placement(layout, self.threads_roam) if self.peer else [])
        arguments = [*arguments, "--testsome"] if self.testsome else arguments
        return [str(word) for word in ["env", *variables, *self.start(layout, arguments)]]


def peer_family(
    name: str, title: str, start: Callable[[Layout, Words], Words], thread_variable: str
) -> list[Contender]:
    thread = [f"{thread_variable}=1"]
    return [
        Contender(name, title, start),
        Contender(f"{name}-thread", f"{title}, thread", start, environment=thread),
        Contender(
            f"{name}-roaming",
            f"{title}, roaming thread",
            start,
            environment=thread,
            threads_roam=True,
        ),
        Contender(f"{name}-testsome", f"{title}, Testsome", start, testsome=True),
    ]


CONTENDERS = [
    Contender("orrery", "Orrery", start_orrery, peer=False),
    # The peers run on the host's congestion control, where Orrery picks its own.
    Contender(
        "orrery-host-tcp",
        "Orrery, host's TCP",
        start_orrery,
        peer=False,
        environment=["ORRERY_HOST_CONGESTION_CONTROL=on"],
    ),
    Contender("mpi-over-orrery", "MPI over Orrery", start_mpi_over_orrery, peer=False),
    Contender("baseline", "Baseline", start_baseline, peer=False),
    Contender("mpi-over-baseline", "MPI over the baseline", start_mpi_over_baseline, peer=False),
    *peer_family("openmpi", "Open MPI", start_openmpi, "OMPI_MCA_btl_tcp_progress_thread"),
    *peer_family("mpich", "MPICH", start_mpich, "MPIR_CVAR_ASYNC_PROGRESS"),
]
