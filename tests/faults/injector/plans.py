"""The plans of the recording client, and the list of all plans."""

from functools import partial

import faults as f
from card_job import cards
from plan import LASTING, MACHINES, RANKS_PER_MACHINE, Plan, fault
from rerun_job import reruns
from team_plans import teams

MIXED_JOBS = 6
# The client's windows need up to 16 MB of a machine's pinned memory.
TIGHT_BUDGETS = {
    "ORRERY_UNEXPECTED_BYTES": "32K",
    "ORRERY_BUFFERED_BYTES": "1M",
    "ORRERY_PINNED_BYTES": "20M",
}
OTHER_SETTINGS = {"ORRERY_CROSS_MEMORY": "off", "ORRERY_CHECKSUM": "on"}
LARGE_BLOCKS = ["--block-bytes", 4 << 20]
BULK = ["--bulk", "--block-bytes", 16 << 20, "--pace", 0.05]
LATE_BLOCKS = [*LARGE_BLOCKS, "--late-blocks", 0.2]
POLLING = {"ORRERY_POLL": "1"}
OFFLOADING = {"ORRERY_OFFLOAD": "always"}
ENGINES = {"ORRERY_ENGINES": "2"}
SLOW_LINKS = {"ORRERY_NETWORK": "ethernet-1"}
SPARSE = ["--pace", 0.3, "--block-bytes", 128 << 10, "--strangers-from", 4e9]


def _single_faults(machine, rank, neighbour):
    """For each fault, a function of no arguments gives fresh targets."""
    for seconds in (1, 2, 10):
        yield lambda s=seconds: fault(f.StopRank, s, [rank()])
        yield lambda s=seconds: fault(f.StopLauncher, s, [0])
        yield lambda s=seconds: fault(f.StopMachine, s, [0])
        for kind in (f.StopAgent, f.StopAgentBeforeCopy, f.StopMachine):
            yield lambda s=seconds, k=kind: fault(k, s, [machine()])
    # Those of 3 and 4 s end about when a lease does, where either outcome is allowed.
    for seconds in (1, 2, 3, 4, LASTING):
        for kind in (f.Cut, f.CutOutbound, f.CutInbound):
            yield lambda s=seconds, k=kind: fault(k, s, [machine()])
        for kind in (f.Cut, f.CutOutbound):
            yield lambda s=seconds, k=kind: fault(k, s, *neighbour())
    for seconds in (3, 3.5, 4):
        yield lambda s=seconds: fault(f.StopRank, s, [rank()])
        yield lambda s=seconds: fault(f.StopAgentBeforeCopy, s, [machine()])
        yield lambda s=seconds: fault(f.StopMachine, s, [machine()])
    for _ in range(4):
        yield lambda: fault(f.KillRank, 0, [rank()])
        yield lambda: fault(f.KillAgent, 0, [machine()])
    for seconds in (0, 2):
        yield lambda s=seconds: fault(f.Reset, s, [machine()])
        yield lambda s=seconds: fault(f.Reset, s, *neighbour())
    for kind in (f.LightLoss, f.HeavyLoss):
        yield lambda k=kind: fault(k, 4, [machine()])
        yield lambda k=kind: fault(k, 4, *neighbour())
    yield lambda: fault(f.Cut, LASTING, [0, 1], [2, 3])


def _machine_deaths():
    for kind in (f.KillMachine, f.LosePower):
        yield fault(kind, 1, [2], through=1)
        yield fault(kind, LASTING, [3], through=2)
        yield fault(kind, 1, [1], through=3, moves=True)
        yield fault(kind, LASTING, [0], through=2, moves=True)
    yield fault(f.KillLauncher, 2, [0], through=3)


def _several_at_once(order):
    a, b, c, d = order
    rank_on = {machine: machine * RANKS_PER_MACHINE for machine in order}
    return [
        [fault(f.KillRank, 0, [rank_on[a]]), fault(f.KillRank, 0, [rank_on[b] + 1])],
        [fault(f.KillAgent, 0, [a]), fault(f.KillAgent, 0, [b]), fault(f.Reset, 1, [c])],
        [fault(f.KillRank, 0, [rank_on[c]]), fault(f.Cut, LASTING, [c])],
        [fault(f.KillAgent, 0, [d]), fault(f.CutInbound, LASTING, [d])],
        [fault(f.LosePower, 3, [b], through=a), fault(f.StopAgent, 2, [c])],
        [fault(f.StopAgent, 2, [a]), fault(f.Reset, 1, [b]), fault(f.LightLoss, 3, [d])],
        [fault(f.Cut, LASTING, [a]), fault(f.StopRank, 10, [rank_on[d]])],
        [fault(f.KillMachine, 2, [c], through=a), fault(f.KillMachine, 2, [d], through=b)],
        [fault(f.StopMachine, 1, [b]), fault(f.Cut, 1, [d]), fault(f.StopRank, 1, [rank_on[a]])],
    ]


def _deaths_in_mid_transfer():
    """A pause first lets transfers by every protocol pile up, half done, for the kill to hit."""

    def during_pause(pause, *death):
        return [fault(pause, 1, [1]), fault(*death, delay=0.5)]

    return [
        during_pause(f.StopAgentBeforeCopy, f.KillRank, 0, [2]),
        during_pause(f.StopAgentBeforeCopy, f.KillRank, 0, [4]),
        during_pause(f.StopAgentBeforeCopy, f.KillAgent, 0, [1]),
        during_pause(f.StopAgentBeforeCopy, f.KillAgent, 0, [2]),
        during_pause(f.Cut, f.KillRank, 0, [3]),
        during_pause(f.Cut, f.KillAgent, 0, [0]),
        during_pause(f.Cut, f.Reset, 0, [1]),
    ]


def _relapses():
    """A second fault, while the job recovers from the first."""
    return [
        [fault(f.KillRank, 0, [5], delay=delay) for delay in (0, 0.8, 1.6)],
        [fault(f.KillAgent, 0, [3], delay=delay) for delay in (0, 0.8)],
        [fault(f.Cut, 4, [2], delay=delay) for delay in (0, 4.1, 8.4)],
        [fault(f.Cut, 5, [1]), fault(f.KillRank, 0, [4], delay=5), fault(f.Reset, 1, [0], delay=5)],
        [fault(f.StopRank, 5, [6]), fault(f.KillAgent, 0, [3], delay=4)],
        [fault(f.CutInbound, 5, [0]), fault(f.StopAgent, 5, [1], delay=4.5)],
    ]


def _under_strain(name, pause=f.StopAgentBeforeCopy, **conditions):
    rounds = [
        [fault(f.KillRank, 0, [1])],
        [fault(f.Reset, 2, [1])],
        [fault(pause, 2, [2])],
        [fault(f.KillAgent, 0, [2])],
        [fault(f.CutInbound, LASTING, [0])],
        [fault(f.KillRank, 0, [4])],
        [fault(f.StopRank, LASTING, [3])],
        [fault(f.Cut, 2, [1])],
        [fault(f.StopAgent, LASTING, [1])],
        [fault(f.CutOutbound, 4, [2])],
        [fault(f.HeavyLoss, 3, [0]), fault(f.KillRank, 0, [2], delay=2)],
        [fault(f.StopMachine, 5, [0])],
    ]
    return Plan(name, rounds, machines=3, **conditions)


def _lent_cores(name, **conditions):
    """A rank on every core, so that the faults find agents on cores that ranks have lent them."""
    rounds = [
        [fault(f.KillRank, 0, [1])],
        [fault(f.StopRank, 2, [0])],
        [fault(f.Reset, 2, [1])],
        [fault(f.KillAgent, 0, [0])],
        [fault(f.StopRank, LASTING, [3])],
        [fault(f.StopAgent, 2, [1])],
        [fault(f.Cut, LASTING, [1])],
    ]
    return Plan(name, rounds, machines=2, pinned=True, spare_cores=False, appetite=4, **conditions)


def neighbours(_random):
    """One machine at full load, so that the faults find ranks in the midst of their pair rings."""
    stops = [fault(f.StopRank, 0.1, [turn % 4], delay=turn * 0.2) for turn in range(24)]
    rounds = [
        stops,
        [fault(f.KillRank, 0, [turn % 4], delay=turn * 0.45) for turn in range(16)],
        [fault(f.StopRank, LASTING, [1])],
        [fault(f.StopAgent, 2, [0]), fault(f.KillRank, 0, [2], delay=0.01)],
        [fault(f.StopRank, 1, [3]), fault(f.KillAgent, 0, [0], delay=0.5)],
    ]
    options = ["--pace", 0, *LARGE_BLOCKS]
    return [Plan("neighbours", rounds, 1, 4, options, appetite=4)]


def _first_contact():
    """Machines 0 and 3, and 1 and 4, have no neighbours on each other and are in two teams."""
    cuts = [fault(f.Cut, 9, [0], [3]), fault(f.CutOutbound, 9, [1], [4])]
    return Plan("first-contact", [cuts], machines=6, strangers_late=True)


def _sparse(name, machines, ranks_per_machine, **conditions):
    """Most machines never speak to the one that is lost, and must hear of it all the same."""
    half = machines // 2
    rounds = [
        [fault(f.KillRank, 0, [5])],
        [fault(f.Cut, LASTING, [9])],
        [fault(f.StopRank, LASTING, [2])],
        [fault(f.LosePower, LASTING, [0], through=half, moves=True)],
        [fault(f.Cut, LASTING, [3], [4])],
        [fault(f.CutInbound, LASTING, [11])],
        [fault(f.KillAgent, 0, [6]), fault(f.StopMachine, 2, [12])],
        [fault(f.Cut, LASTING, range(half - 1, half + 3))],
    ]
    return Plan(name, rounds, machines, ranks_per_machine, SPARSE, appetite=1, **conditions)


def _bulk(name, **conditions):
    """Long blocks in ordinary memory, which many threads move, some of them in the ranks."""
    rounds = [
        [fault(f.StopRankBeforeCopy, LASTING, [2])],
        [fault(f.StopRankBeforeCopy, 2, [5])],
        [fault(f.StopRankBeforeCopy, 1, [0]), fault(f.KillRank, 0, [2], delay=0.5)],
        [fault(f.StopRankBeforeCopy, 1, [3]), fault(f.KillRank, 0, [3], delay=0.5)],
        [fault(f.StopRankBeforeCopy, 2, [4]), fault(f.KillAgent, 0, [2], delay=0.5)],
        [fault(f.StopRankBeforeCopy, 3.5, [1]), fault(f.Reset, 2, [0], delay=0.5)],
        [fault(f.StopAgent, 2, [1]), fault(f.Cut, 2, [2])],
        [fault(f.StopAgentBeforeCopy, LASTING, [0])],
        [fault(f.Cut, LASTING, [1])],
        [fault(f.KillRank, 0, [rank], delay=rank * 0.7) for rank in range(6)],
        [fault(f.KillAgent, 0, [machine], delay=machine * 1.5) for machine in range(3)],
        [fault(f.CutOutbound, 4, [0], [2]), fault(f.StopMachine, 5, [1])],
    ]
    return Plan(name, rounds, machines=3, client_options=BULK, alone=True, **conditions)


def _dying_writers():
    """Ranks are killed again and again at full load, so that some die in a slice of a write."""
    kills = [fault(f.KillRank, 0, [turn % 6], delay=turn * 0.45) for turn in range(90)]
    options = ["--pace", 0, *LARGE_BLOCKS]
    return Plan("dying-writers", [kills], machines=3, client_options=options, alone=True)


def _zombies():
    replace = partial(fault, f.ReplaceMachine)
    one_machine = [
        [replace(5, [1], through=2, sleeps=6)],
        [replace(1, [1], through=3, sleeps=1.5, moves=True)],
        [
            replace(1, [1], through=0, sleeps=12, new_agent=True),
            replace(0.5, [1], through=2, sleeps=6, moves=True, delay=3),
            replace(1, [1], through=3, sleeps=3, delay=5.5),
        ],
        [fault(f.LosePower, 0.5, [1], through=each, delay=2 * each) for each in (0, 2, 3)],
    ]
    two_machines = [
        [replace(1, [0], through=2, sleeps=6), replace(1, [1], through=3, sleeps=6, moves=True)],
        [replace(4, [2], through=0, sleeps=1), replace(4, [3], through=1, sleeps=4)],
        [replace(1, [0], through=3, sleeps=2), replace(2.5, [2], through=0, sleeps=2)],
        [fault(f.LosePower, 1, [1], through=0), fault(f.LosePower, 1, [3], through=2, moves=True)],
    ]
    return [Plan("zombies", one_machine), Plan("zombie-pairs", two_machines)]


def _short_cuts():
    """Ranks that never pause, and whose messages all suit rings, offers and direct connections."""
    rounds = [[fault(f.StopRank, seconds, [rank])] for seconds, rank in ((1, 0), (2, 3), (LASTING, 2))] + [
        [fault(f.Reset, 2, [1])],
        [fault(f.KillRank, 0, [1])],
        [fault(f.CutInbound, LASTING, [0])],
        [fault(f.StopAgent, 2, [0]), fault(f.KillRank, 0, [2], delay=0.5)],
        [fault(f.KillAgent, 0, [1])],
    ]
    options = ["--to-itself", "--pace", 0, "--block-bytes", 64 << 10]
    return Plan("short-cuts", rounds, machines=2, client_options=options, pinned=True, spare_cores=False, appetite=4)


def _to_itself():
    rounds = [[fault(f.StopRank, seconds, [1])] for seconds in (2, 3.5, 4, LASTING)] + [
        [fault(f.StopRank, 5, [rank]) for rank in range(4)],
        [fault(f.StopAgent, 2, [0]), fault(f.StopRank, LASTING, [0], delay=0.5)],
        [fault(f.StopMachine, 5, [1])],
        [fault(f.KillAgent, 0, [0])],
        [fault(f.StopAgent, LASTING, [1])],
    ]
    return Plan("to-itself", rounds, machines=2, client_options=["--to-itself", "--pace", 0.005])


def _forsaken():
    """A rank has been stopped for too long when its machine goes out of reach. Some run again
    before their own agent gives them up, and have to be stopped by it when the cut heals."""

    def stop_then(seconds, rank, kind, length):
        machine = rank // RANKS_PER_MACHINE
        return [fault(f.StopRank, seconds, [rank]), fault(kind, length, [machine], delay=2.9)]

    rounds = [
        stop_then(3.2, 1, f.Cut, 1.8),
        stop_then(3.2, 2, f.CutOutbound, 1.8),
        stop_then(4, 4, f.CutOutbound, 1.8),
        stop_then(3.1, 3, f.CutInbound, 1.8),
        stop_then(LASTING, 0, f.Cut, LASTING),
        stop_then(3.2, 5, f.StopAgent, 1.8),
    ]
    return Plan("forsaken", rounds, machines=3, client_options=LARGE_BLOCKS)


def _stops_then_deaths():
    """A stopped rank's machine dies. The stop is logged as lasting, so errors are timed from it.
    The delays lie on both sides of 1.25 s and 2.2 s, where the way of noticing changes."""

    def rounds(delays, machines, ranks_per_machine):
        for turn, delay in enumerate(delays):
            rank = 5 * turn % (machines * ranks_per_machine)
            machine = rank // ranks_per_machine
            through = (machine + 1) % machines
            death = fault(f.LosePower, LASTING, [machine], through=through, delay=delay)
            yield [fault(f.StopRank, LASTING, [rank]), death]

    dense = rounds((1, 1.2, 1.5, 2.1, 2.4, 2.9, 3.4), MACHINES, RANKS_PER_MACHINE)
    sparse = rounds((1, 1.3, 2.1, 2.6, 3.4), 14, 1)
    return [
        Plan("stop-then-death", list(dense)),
        Plan("stop-then-death-sparse", list(sparse), 14, 1, SPARSE, appetite=1),
    ]


def _idle_links():
    """Every pair of machines has spoken, and most have been silent since for up to 12 s."""
    rounds = [
        [fault(f.Cut, 2, [7], delay=12)],
        [fault(f.StopMachine, 2, [3]), fault(f.LightLoss, 4, [8])],
        [fault(f.Cut, 14, [0], [7]), fault(f.CutOutbound, 14, [2], [9])],
        [fault(f.CutInbound, 2, [5]), fault(f.Reset, 0, [11])],
        [fault(f.Cut, LASTING, [4])],
        [fault(f.LosePower, LASTING, [10], through=3)],
        [fault(f.StopRank, LASTING, [12])],
        [fault(f.ReplaceMachine, 1, [6], through=13, sleeps=2)],
    ]
    options = ["--pace", 0.3, "--block-bytes", 128 << 10, "--strangers-every", 12]
    return Plan("idle-links", rounds, 14, 1, options, appetite=1)


def _endings():
    """Ranks send their last messages at 0 s. Even ones leave at 2 s, and odd ones at 3 s."""
    rounds = [
        [fault(f.Cut, 2, [1], delay=1.5)],
        [fault(f.CutOutbound, 2, [0], delay=2.5)],
        [fault(f.CutInbound, 2, [2], delay=1.9)],
        [fault(f.Cut, LASTING, [2], delay=1.5)],
        [fault(f.StopAgent, 2, [1], delay=1.5)],
        [fault(f.StopRank, LASTING, [3], delay=1)],
        [fault(f.Reset, 1, [0], delay=1.7), fault(f.HeavyLoss, 4, [1])],
        [fault(f.KillRank, 0, [3], delay=2.5)],
        [fault(f.KillAgent, 0, [1], delay=1.5)],
        [fault(f.KillAgent, 0, [1], delay=2.3)],
        [fault(f.CutOutbound, 0.7, [1], delay=1.8), fault(f.KillAgent, 0, [1], delay=2.3)],
        [fault(f.Cut, 0.7, [1], delay=1.8), fault(f.KillAgent, 0, [1], delay=2.3)],
    ]
    return [
        Plan(f"ending-{n}", [faults], machines=3, ends_with_first_round=True, appetite=1)
        for n, faults in enumerate(rounds)
    ]


def _mixed_collectives(machines, ranks_per_machine, longest, load=SPARSE, **conditions):
    """The harmless faults come first, while no earlier one can excuse an error."""
    last = machines - 1
    rank_on = [machine * ranks_per_machine for machine in range(machines)]
    rounds = [
        [fault(f.Cut, 2, [0], [last]), fault(f.StopRank, 2, [rank_on[2]])],
        [fault(f.StopAgent, 2, [1]), fault(f.Reset, 2, [last])],
        [fault(f.CutOutbound, 2, [0]), fault(f.LightLoss, 2, [3])],
        [fault(f.KillRank, 0, [rank_on[0]])],
        [fault(f.Cut, LASTING, [0], [last])],
        [fault(f.KillRank, 0, [rank_on[last] + 1])],
        [fault(f.CutOutbound, LASTING, [1], [0])],
        [fault(f.StopRank, LASTING, [rank_on[last]])],
        [fault(f.CutOutbound, LASTING, [2], [last - 1])],
        [fault(f.KillAgent, 0, [1])],
        [fault(f.StopRank, LASTING, [rank_on[3] + 1])],
        [fault(f.CutInbound, LASTING, [last])],
        [fault(f.Cut, 3.5, [2], [3])],
        [fault(f.LosePower, LASTING, [0], through=2, moves=True)],
        [fault(f.StopAgent, LASTING, [2])],
        [fault(f.Cut, LASTING, [1], [3]), fault(f.KillRank, 0, [rank_on[1]], delay=2)],
    ]
    name = f"collectives-{machines}x{ranks_per_machine}"
    options = [*load, "--mixed-collectives", longest]
    return Plan(name, rounds, machines, ranks_per_machine, options, appetite=6, **conditions)


def full(random):
    def neighbour():
        first = random.randrange(MACHINES)
        return [first], [(first + random.choice((1, -1))) % MACHINES]

    makers = _single_faults(
        partial(random.randrange, MACHINES),
        partial(random.randrange, MACHINES * RANKS_PER_MACHINE),
        neighbour,
    )
    rounds = [[make()] for make in makers] + [[death] for death in _machine_deaths()]
    rounds += _several_at_once(random.sample(range(MACHINES), MACHINES))
    rounds += _deaths_in_mid_transfer() + _relapses()
    random.shuffle(rounds)
    return [Plan(f"job-{n}", rounds[n::MIXED_JOBS]) for n in range(MIXED_JOBS)] + [
        _first_contact(),
        _under_strain("full-load", client_options=["--pace", 0, *LARGE_BLOCKS], appetite=5),
        _lent_cores("lent-cores"),
        _lent_cores("offloading-among-ranks", settings=OFFLOADING),
        _under_strain("offloading", client_options=["--pace", 0], settings=OFFLOADING, appetite=5),
        _lent_cores("engines-among-ranks", settings=ENGINES | OFFLOADING),
        _under_strain("engines", client_options=LARGE_BLOCKS, settings=ENGINES | TIGHT_BUDGETS),
        _under_strain("tight-budgets", settings=TIGHT_BUDGETS),
        _under_strain("other-settings", f.StopAgent, settings=OTHER_SETTINGS),
        _under_strain("polling", client_options=LARGE_BLOCKS, settings=POLLING, appetite=5),
        _under_strain("fetching-ahead", client_options=LATE_BLOCKS, settings=SLOW_LINKS),
        _sparse("sparse", machines=14, ranks_per_machine=1),
        *_zombies(),
        _dying_writers(),
        _to_itself(),
        _short_cuts(),
        _forsaken(),
        *_stops_then_deaths(),
        _idle_links(),
        *_endings(),
        _bulk("bulk-polling", settings=POLLING),
        _bulk("bulk-spare-cores", pinned=True),
        _bulk("bulk-unchecked", settings={**POLLING, "ORRERY_CHECKSUM": "off"}),
    ]


def short(_random):
    """One of each kind, in four jobs light enough for two cores."""
    light = ["--pace", 0.1, "--block-bytes", 256 << 10]
    processes = [
        [fault(f.StopAgentBeforeCopy, 2, [1])],
        [fault(f.KillRank, 0, [3])],
        [fault(f.StopRank, LASTING, [4])],
        [fault(f.KillAgent, 0, [2])],
        [fault(f.StopAgentBeforeCopy, LASTING, [0])],
        [fault(f.StopMachine, 2, [2])],
    ]
    network = [
        [fault(f.Reset, 1, [1]), fault(f.LightLoss, 2, [2])],
        [fault(f.Cut, 2, [0])],
        [fault(f.CutOutbound, LASTING, [1], [2])],
        [fault(f.LosePower, LASTING, [0], through=1, moves=True)],
        [fault(f.Cut, LASTING, [2])],
    ]
    hidden = [
        [fault(f.FailRank, 0, [3])],
        [fault(f.Cut, 2, [2]), fault(f.KillRank, 0, [4], delay=0.2)],
        [fault(f.CutOutbound, 2, [0]), fault(f.StopRank, LASTING, [1], delay=0.2)],
        [fault(f.LosePower, LASTING, [1], through=0)],
    ]
    streams = [*light, "--buffered-stream", 32 << 10]
    leaver = [fault(f.Cut, LASTING, [1], delay=1.5), fault(f.LosePowerForGood, [1], delay=LASTING)]
    late = [*light, "--late-farewell", 9]
    return [
        Plan("processes", processes, machines=3, client_options=light, appetite=0.5),
        Plan("network", network, machines=3, client_options=light, appetite=0.5),
        Plan("outages", hidden, 3, 2, streams, {"ORRERY_BUFFERED_BYTES": "2M"}, appetite=0.5),
        Plan("lost-leaver", [leaver], 3, 2, late, ends_with_first_round=True, appetite=0.5),
    ]


def wide(_random):
    """One job of many machines."""
    return [_sparse("wide", machines=100, ranks_per_machine=2, alone=True)]


def collectives(_random):
    """Collectives over the whole job, with machines for one team, for two and for more."""
    return [
        _mixed_collectives(7, 4, 1 << 20),
        _mixed_collectives(9, 3, 512 << 10),
        _mixed_collectives(19, 2, 256 << 10),
        _mixed_collectives(67, 2, 64 << 10, alone=True),
    ]


def strained(_random):
    """The same collectives at full load, at the budgets, at the cap and among zombies."""
    zombies = _zombies()
    for plan in zombies:
        plan.client_options = ["--mixed-collectives", 256 << 10]
    cap = {"ORRERY_ENVELOPE_LIMIT": "16"}
    # Rank 1 takes no message for 12 s, but goes on with its collectives.
    flooded = ["--mixed-collectives", 256 << 10, "--long-compute", 12]
    return [
        Plan("flooded-member", [], client_options=flooded, settings=cap, least_seconds=20),
        _mixed_collectives(10, 2, 1 << 20, settings=TIGHT_BUDGETS),
        _mixed_collectives(11, 3, 256 << 10, settings=cap),
        *zombies,
        _mixed_collectives(9, 2, 1 << 20, load=["--pace", 0], alone=True),
    ]


def profiles(_random):
    """Blocks of up to 8 MB where registering takes time. Those of collectives are first uses."""
    options = ["--block-bytes", 8 << 20, "--mixed-collectives", 8 << 20, "--pace", 0.1]
    return [
        _under_strain(name, client_options=options, settings={"ORRERY_NETWORK": name}, appetite=5)
        for name in ("infiniband-100", "ethernet-25", "ethernet-10", "long-haul")
    ]


def envelopes(_random):
    """Faults at the cap on envelopes."""
    return [_under_strain("envelopes", settings={"ORRERY_ENVELOPE_LIMIT": "16"})]


def piles(_random):
    """Ranks 0, 1 and 3 receive far out of order, at several caps and in deep queues below it."""
    rounds = [
        [fault(f.Reset, 2, [0], delay=6)],
        [fault(f.StopAgent, 2, [0]), fault(f.Cut, 2, [1])],
        [fault(f.KillRank, 0, [4])],
        [fault(f.KillRank, 0, [0])],
        [fault(f.Cut, 4.5, [0], [2])],
        [fault(f.StopRank, 4.5, [7]), fault(f.Reset, 1, [1])],
        [fault(f.KillAgent, 0, [2])],
        [fault(f.StopRank, 4.5, [1])],
        [fault(f.CutOutbound, LASTING, [0])],
        [fault(f.KillAgent, 0, [1])],
        [fault(f.HeavyLoss, 2, [0]), fault(f.KillRank, 0, [2], delay=1)],
    ]

    def cap(envelopes):
        return {"ORRERY_ENVELOPE_LIMIT": str(envelopes)}

    def job(name, depth, settings, *more, machines=3):
        options = ["--pile", depth, "--block-bytes", 128 << 10, "--pace", 0.1, *more]
        return Plan(name, rounds, machines, 3, options, settings, appetite=2 + machines / 3)

    return [
        job("piles-at-16", 100, cap(16)),
        job("piles-at-256", 300, cap(256) | TIGHT_BUDGETS),
        job("piles-at-6000", 1000, cap(6000)),
        job("piles-deep", 1500, {}),
        job("piles-with-no-traffic", 200, cap(32), "--pile-only"),
        job("piles-with-long-lines", 2000, cap(16)),
        job("piles-with-12-machines", 60, cap(64), "--mixed-collectives", 64 << 10, machines=12),
    ]


def forsaken(_random):
    """The jobs of `full` in which a stopped rank's machine goes out of reach."""
    return [_forsaken(), *_stops_then_deaths()]


def compute(_random):
    """No fault: a rank computes for a minute without a call."""
    return [Plan("compute", [], client_options=["--long-compute", 60], least_seconds=70)]


def overload(_random):
    """No fault: ten minutes at full load, with 12 ranks on six cores."""
    options = ["--pace", 0, *LARGE_BLOCKS]
    return [Plan("overload", [], MACHINES, 3, options, least_seconds=600, confined_to=6)]


def progress(_random):
    """No fault: ranks post, make no call for 200 ms, and watch their buffers."""
    options = ["--observed", "--pace", 0, *LARGE_BLOCKS]
    return [
        Plan(f"observed-{name}", [], 3, 2, options, {"ORRERY_NETWORK": name}, least_seconds=30)
        for name in ("native", "ethernet-10", "long-haul")
    ]


def _failures_behind_outages():
    """A short outage hides a rank's failure, or a witness is paused when its error falls due."""

    def behind(outage, kind, seconds, rank):
        machine = rank // RANKS_PER_MACHINE
        return [fault(outage, 2, [machine]), fault(kind, seconds, [rank], delay=0.2)]

    def paused_witness(pause, delay):
        return [fault(f.Cut, LASTING, [1]), fault(pause, 2, [0], delay=delay)]

    hidden = [
        behind(outage, kind, seconds, rank)
        for rank, outage in enumerate((f.Cut, f.CutOutbound, f.CutInbound, f.StopAgent))
        for kind, seconds in ((f.KillRank, 0), (f.StopRank, LASTING))
    ]
    witnesses = [
        paused_witness(pause, delay)
        for pause in (f.StopAgent, f.StopMachine)
        for delay in (0.2, 2, 3.2)
    ]
    return [Plan("behind-outages", hidden, machines=3), Plan("paused-witness", witnesses, 3)]


def _failing_ranks():
    rounds = [
        [fault(f.FailRank, 0, [3])],
        [fault(f.FailRank, 0, [3]), fault(f.FailRank, 0, [0])],
        [fault(f.Cut, 2, [2]), fault(f.FailRank, 0, [4], delay=0.2)],
        [fault(f.FailRank, 0, [2]), fault(f.KillRank, 0, [2], delay=4)],
    ]
    return Plan("failing-ranks", rounds, machines=3)


def _buffered_streams():
    """What is sent to a silent machine would fill the budget for buffer-only sends in about 1 s."""
    rounds = [
        [fault(f.LosePower, LASTING, [1], through=0)],
        [fault(f.Cut, LASTING, [2])],
        [fault(f.StopRank, LASTING, [0])],
        [fault(f.Cut, LASTING, [1]), fault(f.Cut, LASTING, [2], delay=3)],
    ]
    options = ["--buffered-stream", 64 << 10, "--block-bytes", 64 << 10]
    return Plan("buffered-streams", rounds, 4, 2, options, {"ORRERY_BUFFERED_BYTES": "4M"})


def _lost_leavers():
    """Rank 2 leaves at 2 s, and its machine is lost. Odd ranks ask for its last messages at 9 s."""

    def lost(delay):
        return fault(f.LosePowerForGood, [1], delay=delay)

    rounds = [
        [lost(2.5)],
        [fault(f.Cut, 1, [1], delay=1.7), lost(3.5)],
        [fault(f.CutInbound, 2, [1], delay=1.7), lost(3)],
        [fault(f.CutOutbound, 2, [1], delay=1.7), lost(3)],
        [fault(f.Cut, LASTING, [1], delay=1.5), lost(LASTING)],
        [fault(f.Cut, LASTING, [1], [0], delay=1.5), lost(LASTING)],
        [fault(f.Cut, 4.5, [1], delay=1.5), lost(8)],
    ]
    options = ["--late-farewell", 9]
    return [
        Plan(f"lost-leaver-{n}", [faults], 3, 2, options, ends_with_first_round=True, appetite=1)
        for n, faults in enumerate(rounds)
    ]


def outages(_random):
    """Ranks that fail, leave or go on sending while a machine is out of reach."""
    return [*_failures_behind_outages(), _failing_ranks(), _buffered_streams(), *_lost_leavers()]


# `short` and `forsaken` add nothing to these, and `cards` needs the guest of `make verbs`.
EVERYTHING = [
    *(full, collectives, piles, strained, envelopes, profiles),
    *(neighbours, compute, progress, outages, overload, wide, teams, reruns),
]
BY_NAME = {plan.__name__: plan for plan in [*EVERYTHING, short, forsaken, cards]}
