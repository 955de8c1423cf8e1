"""What is run, and which rows of the table come of it."""

import math
from dataclasses import dataclass, field

import workloads
from contenders import Layout

REFERENCE = Layout(machines=3, ranks_per_machine=8, cores_per_machine=10)
FULL = Layout(machines=3, ranks_per_machine=8, cores_per_machine=8)
DENSE = Layout(machines=2, ranks_per_machine=15, cores_per_machine=16)
DENSE_FULL = Layout(machines=2, ranks_per_machine=16, cores_per_machine=16)
# Two spare cores on each machine, as in the reference setting.
APART = Layout(machines=2, ranks_per_machine=1, cores_per_machine=3)
TOGETHER = Layout(machines=1, ranks_per_machine=2, cores_per_machine=4)
# Four spare cores a side.
ROOMY_APART = Layout(machines=2, ranks_per_machine=1, cores_per_machine=5)
ROOMY_TOGETHER = Layout(machines=1, ranks_per_machine=2, cores_per_machine=6)
# The full setting's cores, for a quarter as many ranks with four threads each.
THREADED = Layout(machines=3, ranks_per_machine=2, cores_per_machine=8, cores_per_rank=4)


@dataclass(frozen=True)
class Experiment:
    name: str
    layout: Layout
    arguments: list
    # The bounds on bytes sent over TCP per byte verified. A run outside them used another
    # transport than the layout says, and doesn't count.
    tcp_share: tuple
    # The peers that have been the best here, or near it, in runs of all of them. Without any, the
    # experiment is for Orrery alone.
    rivals: tuple = ()

    def suits(self, contender):
        if contender.peer:
            # Without compute, the Testsome variants are the plain ones.
            computes = self.arguments[0] in ("larkspur", "read", "busy-read")
            return bool(self.rivals) and (computes or not contender.testsome)
        # Open MPI can't sleep or use Orrery's allocator, and a plain socket needs no library.
        return not contender.name.startswith("mpi-over-") or self.name not in NOT_FOR_MPI


ANY_TRANSPORT = (0, math.inf)
OVER_TCP = (1, math.inf)
NOT_OVER_TCP = (0, 0)
MOSTLY_OVER_TCP = (2 / 3, math.inf)
STEPS = ["larkspur", "--each-step"]
SHORT_STEPS = [*STEPS, "--compute-ms", 10, "--scale", 0.025]
# At 2 x 16, each agent then has the operations of 128 ranks.
BUSY_STEPS = [*STEPS, "--halos", 240000, "--reads", 160000, "--chains", 64, "--scale", 0.1]
# Ranks and agents that share their cores sleep instead of polling, which sets polling apart.
SLEEPING_BLOCK = ["block", "--bind", "machine"]
NOT_FOR_MPI = ("block-cpu", "allocator-cpu", "tcp")
PLAIN = ("openmpi", "mpich")
WITHOUT_THREADS = (*PLAIN, "openmpi-testsome")
OPEN_MPI_THREAD = ("openmpi-thread",)


def variation(name: str, options: workloads.Options) -> Experiment:
    if "--threads" not in options:
        return Experiment(name, FULL, [*STEPS, *options], MOSTLY_OVER_TCP, WITHOUT_THREADS)
    # Over TCP, Open MPI has no windows for a program with threads.
    rivals = ("mpich", "mpich-testsome")
    return Experiment(name, THREADED, [*STEPS, *options], MOSTLY_OVER_TCP, rivals)


VARIATIONS = [variation(*each) for each in workloads.SINGLE.items()]
# These groups take long, so they run only if they are named.
FURTHER = {
    group: [variation(*each) for each in options.items()]
    for group, options in (
        ("pairs", workloads.PAIRS),
        ("heavy", workloads.HEAVY),
        ("drawn", workloads.DRAWN),
    )
}
SMALL = [
    Experiment("burst", APART, ["burst"], OVER_TCP, (*PLAIN, *OPEN_MPI_THREAD)),
    Experiment("local-burst", TOGETHER, ["burst"], NOT_OVER_TCP, PLAIN),
    Experiment("latency", APART, ["latency"], OVER_TCP, PLAIN),
    Experiment("local-latency", TOGETHER, ["latency"], NOT_OVER_TCP, PLAIN),
    Experiment("read", APART, ["read"], OVER_TCP, ("mpich-roaming",)),
    Experiment("busy-read", APART, ["busy-read"], OVER_TCP, ("mpich-roaming",)),
    Experiment("block", ROOMY_APART, ["block"], OVER_TCP, PLAIN),
    Experiment("local-block", ROOMY_TOGETHER, ["block"], NOT_OVER_TCP, (*PLAIN, *OPEN_MPI_THREAD)),
    Experiment("block-cpu", APART, SLEEPING_BLOCK, OVER_TCP),
    Experiment("allocator-cpu", APART, [*SLEEPING_BLOCK, "--allocator"], OVER_TCP),
    Experiment("polling-cpu", APART, ["block"], OVER_TCP),
    Experiment("matching", TOGETHER, ["matching"], ANY_TRANSPORT, ("mpich",)),
    Experiment("idle", APART, ["idle"], ANY_TRANSPORT),
    Experiment("tcp", APART, ["tcp"], OVER_TCP),
]


def local(name: str, ranks: int, *arguments: object, threads: int = 1) -> Experiment:
    layout = Layout(1, ranks, cores_per_machine=ranks * threads, cores_per_rank=threads)
    return Experiment(name, layout, list(arguments), NOT_OVER_TCP, PLAIN)


# In all of these, no core is spare.
ONE_WAY = [
    Experiment("apart-16", Layout(2, 1, cores_per_machine=1), ["latency"], OVER_TCP, PLAIN),
    local("local-16", 2, "latency"),
    *(
        local(f"local-{size}k", 2, "latency", "--bytes", size * 1024, "--steps", 10)
        for size in (16, 64, 1024)
    ),
]
RATES = [
    *(local(f"rate-{ranks}", ranks, "rate") for ranks in (2, 4, 8, 16, 32)),
    local("rate-threads", 2, "rate", "--threads", 4, threads=4),
    local("rate-one-context", 2, "rate", "--threads", 4, "--one-context", threads=4),
]
STENCILS = [
    Experiment(
        f"stencil-{layout.machines}x{layout.ranks_per_machine}-{name}",
        layout,
        ["stencil", "--bytes", size, "--compute-us", compute, "--steps", steps],
        (1 / 3, math.inf),
        PLAIN,
    )
    for layout in (Layout(2, 2, cores_per_machine=2), FULL, DENSE_FULL)
    for name, size, compute, steps in (
        ("512", 512, 20, 1000),
        ("8k", 8192, 200, 500),
        ("64k", 65536, 20, 300),
    )
]
COLLECTIVES = [
    local("collectives-1x8", 8, "collectives"),
    Experiment("collectives-3x8", FULL, ["collectives"], (1 / 20, math.inf), PLAIN),
    Experiment("collectives-2x16", DENSE_FULL, ["collectives"], (1 / 20, math.inf), PLAIN),
]
STRIDED = [
    Experiment(f"strided-{name}-{size}", layout, ["strided", "--bytes", size], share, PLAIN)
    for name, layout, share in (
        ("1x8", Layout(1, 8, cores_per_machine=8), NOT_OVER_TCP),
        ("3x8", FULL, OVER_TCP),
        ("2x16", DENSE_FULL, OVER_TCP),
    )
    for size in (8, 256, 65536)
]
WAITING = [*ONE_WAY, *RATES, *STENCILS]
USUAL = [
    Experiment("full", FULL, STEPS, MOSTLY_OVER_TCP, WITHOUT_THREADS),
    Experiment("short", FULL, SHORT_STEPS, MOSTLY_OVER_TCP, WITHOUT_THREADS),
    Experiment("dense", DENSE, STEPS, MOSTLY_OVER_TCP, WITHOUT_THREADS),
    Experiment("reference", REFERENCE, STEPS, MOSTLY_OVER_TCP, OPEN_MPI_THREAD),
    *SMALL,
    *STRIDED,
    *WAITING,
    *COLLECTIVES,
    *VARIATIONS,
]
FURTHER["crowded"] = [
    Experiment("dense-full", DENSE_FULL, STEPS, MOSTLY_OVER_TCP, WITHOUT_THREADS),
    Experiment("dense-heavy", DENSE_FULL, BUSY_STEPS, MOSTLY_OVER_TCP, WITHOUT_THREADS),
]
ON_REQUEST = [each for group in FURTHER.values() for each in group]
EXPERIMENTS = USUAL + ON_REQUEST

BEST_PEER = "the best peer's"


@dataclass(frozen=True)
class Row:
    title: str
    experiment: str
    figure: str
    # By contender: the bound on its figure, as a multiple of the yardstick if there is one.
    targets: dict = field(default_factory=dict)
    # BEST_PEER, a figure of the experiment "tcp", or None.
    yardstick: str | None = None
    higher_is_better: bool = False


def ours(bound):
    return {"orrery": bound}


ADDED = {"orrery": 0.25, "mpi-over-orrery": 0.5}
MATCHING = {"orrery": 2, "mpi-over-orrery": 2}
RATE = "million_messages_per_s"


def both_sends(title: str, experiment: Experiment, figure: str) -> list[Row]:
    """MPI's sends of up to 8 KB are held against `send_buffered`, and longer ones against `send`."""
    name = experiment.name
    bound = 1.3 if name == "apart-16" else 1.2 if experiment in STENCILS and "64k" in name else 1
    arguments = experiment.arguments
    long = "--bytes" in arguments and arguments[arguments.index("--bytes") + 1] > 8192
    return [
        Row(text, name, key, ours(bound) if judged else {}, BEST_PEER, figure == RATE)
        for text, key, judged in (
            (f"{title}, buffered", f"buffered_{figure}", not long),
            (title, figure, long),
        )
    ]


def collective_rows(experiment: Experiment) -> list[Row]:
    short = 0.7 if experiment.layout.machines > 1 else 1
    bounds = {"barrier": short, "allreduce_8b": short}
    bounds |= {f"{kind}_{size}mb": 1 for kind in ("allreduce", "broadcast") for size in (1, 64)}
    bounds |= {"alltoall_8b": 1, "alltoall_1kb": 1, "alltoall_64kb": 1.3}
    name = experiment.name
    return [
        *(Row(f"{k}, us", name, f"{k}_us", ours(bound), BEST_PEER) for k, bound in bounds.items()),
        Row("Left of a 64 MB allreduce after the compute, us", name, "overlap_left_us"),
    ]


ROWS = [
    Row("Full step, p50, ms", "full", "step_ms_p50", ours(0.85), BEST_PEER),
    Row("Full step, p99, ms", "full", "step_ms_p99", ours(0.85), BEST_PEER),
    Row("Its ratio, p50", "full", "ratio_p50", ours(1.15)),
    Row("Its ratio, p99", "full", "ratio_p99", ours(1.25)),
    Row("Its CPU s besides the compute, per machine", "full", "overhead_cpu_s"),
    Row("Short step, p50, ms", "short", "step_ms_p50", ours(0.9), BEST_PEER),
    Row("Dense step, p50, ms", "dense", "step_ms_p50"),
    Row("Its ratio, p50", "dense", "ratio_p50", ours(1.1)),
    Row("Step ratio, p50", "reference", "ratio_p50", ours(1.03)),
    Row("Step ratio, p99", "reference", "ratio_p99", ours(1.05)),
    Row("Added to the step, p50, ms", "reference", "added_ms_p50", ADDED, BEST_PEER),
    Row("Added to the step, p99, ms", "reference", "added_ms_p99", ADDED, BEST_PEER),
    Row("Step, p50, ms", "reference", "step_ms_p50"),
    Row("Its compute, ms", "reference", "compute_ms"),
    Row("Compute with no traffic, ms", "reference", "quiet_compute_ms"),
    Row("256 B bursts between machines, M/s", "burst", RATE, ours(8), BEST_PEER, True),
    Row("256 B bursts on one machine, M/s", "local-burst", RATE, ours(2), BEST_PEER, True),
    Row("16 B one way between machines, us", "latency", "one_way_us", ours(1.3), BEST_PEER),
    Row("16 B one way on one machine, us", "local-latency", "one_way_us", ours(2), BEST_PEER),
    Row("Read from a computing rank, p50, us", "read", "read_us_p50", ours(1.5), "round_trip_us"),
    Row("The same while blocks flow, p99, us", "busy-read", "read_us_p99", ours(200)),
    Row("256 MB between machines, GB/s", "block", "gigabytes_per_s", ours(1.5), BEST_PEER, True),
    Row(
        "256 MB on one machine, GB/s", "local-block", "gigabytes_per_s", ours(1.5), BEST_PEER, True
    ),
    Row("CPU s per GB, without polling", "block-cpu", "cpu_s_per_gb", ours(1.5), "cpu_s_per_gb"),
    Row("The same, allocator memory", "allocator-cpu", "cpu_s_per_gb", ours(1.15), "cpu_s_per_gb"),
    Row("CPU s per GB, with polling", "polling-cpu", "cpu_s_per_gb"),
    Row("Match among 100,000 messages, us", "matching", "messages_deep_us"),
    Row("The same, over that among 100", "matching", "messages_deep_over_shallow", MATCHING),
    Row("Match among 100,000 receives, us", "matching", "receives_deep_us"),
    Row("The same, over that among 100", "matching", "receives_deep_over_shallow", MATCHING),
    Row("Idle agent, % of a core", "idle", "agent_cpu_percent", ours(1)),
    Row("Raw TCP: round trip, polling, us", "tcp", "round_trip_us"),
    Row("Raw TCP: round trip, sleeping, us", "tcp", "sleeping_round_trip_us"),
    Row("Raw TCP: 256 MB, GB/s", "tcp", "gigabytes_per_s", higher_is_better=True),
    Row("Raw TCP: CPU s per GB", "tcp", "cpu_s_per_gb"),
    *(Row("256 MB strided, ms", each.name, "message_ms", ours(1), BEST_PEER) for each in STRIDED),
    *(row for each in ONE_WAY for row in both_sends("One way, us", each, "one_way_us")),
    *(row for each in RATES for row in both_sends("16 B messages, M/s", each, RATE)),
    *(row for each in STENCILS for row in both_sends("Step, p50, us", each, "step_us_p50")),
    *(row for each in COLLECTIVES for row in collective_rows(each)),
    *(
        Row("Added to the step, p50, ms", varied.name, "added_ms_p50")
        for varied in VARIATIONS + ON_REQUEST
    ),
]
