"""The workloads beside the Larkspur step, as options of `orrery bench larkspur`."""

import itertools
import math
import random
from dataclasses import dataclass

STEP_MS = 400
HALOS_PER_RANK = 3000
# How many times the usual traffic the heavy workloads have.
HEAVY = 3
# A drawn workload has fewer halos where their buffers could take more than this in a rank.
MOST_HALO_BYTES = 128 << 20


@dataclass(frozen=True)
class Workload:
    name: str
    # By option. True stands for a flag.
    options: dict

    def threads(self):
        return self.options.get("threads", 1)

    def arguments(self):
        return [
            f"--{option}" if value is True else f"--{option}={value:g}"
            for option, value in self.options.items()
            if value is not False
        ]


def shrunk(size, traffic=1):
    """A step of `size` times the usual length, with `traffic` times as much for each ms of it."""
    return {"compute-ms": STEP_MS * size, "scale": size * traffic}


def variations(size):
    """The plain step and its six variations: alone, in pairs, and with more traffic."""
    six = {
        "hot-ranks": {"hot-ranks": True},
        "late-receives": {"late-share": 0.5},
        "fresh-buffers": {"fresh-buffers": True},
        "deep-queues": {"backlog": round(100_000 * size)},
        "long-chain": {"chains": 1},
        "threads": {"threads": 4},
    }
    alone = {"plain": {}} | six
    for name, options in alone.items():
        yield Workload(name, shrunk(size) | options)
    for first, second in itertools.combinations(six, 2):
        yield Workload(f"{first}+{second}", shrunk(size) | six[first] | six[second])
    for name, options in alone.items():
        yield Workload(f"{name}+heavy", shrunk(size, HEAVY) | options)


def drawn(seed):
    """Each seed gives one workload, which is named after it."""
    draw = random.Random(seed)

    def log_uniform(least, most):
        return float(f"{math.exp(draw.uniform(math.log(least), math.log(most))):.2g}")

    size = draw.choice([5, 10, 25, 50, 100]) / STEP_MS
    smallest, largest = sorted(2 ** draw.randint(3, 18) for _ in range(2))
    most_halos = float(f"{MOST_HALO_BYTES / (largest * HALOS_PER_RANK * size):.2g}")
    options = {
        "halo-factor": min(log_uniform(0.1, 16), most_halos),
        "smallest-halo": smallest,
        "largest-halo": largest,
        "block-factor": log_uniform(0.003, 3),
        "read-factor": log_uniform(0.03, 4),
        "chains": draw.choice([1, 2, 8, 32]),
        "wildcard-share": draw.choice([0, 0.1, 0.5, 1]),
        "late-share": draw.choice([0, 0.1, 0.5, 1]),
        "skew": draw.choice([0, 1, 2, 4]),
        "silent-share": draw.choice([0, 0.5, 0.9, 1]),
        "imbalance": draw.choice([0, 0, 0.1, 0.5]),
        "hot-ranks": draw.random() < 0.25,
        "fresh-buffers": draw.random() < 0.25,
    }
    return Workload(str(seed), shrunk(size) | options)
