"""Faults for jobs that recover with a team. The programs are team_ranks and examples/galaxy."""

from dataclasses import dataclass

import faults as f
from plan import LASTING, Plan, fault

# Long enough that the team must be seen working before the fault ends.
LONG = 20


@dataclass
class TeamPlan(Plan):
    appetite: float = 0.7
    program: str = "team_ranks"
    spare_machines: int = 0
    # The team must stop after the last round, with an error that has these words.
    stops_with: str = ""
    # The record must have these words.
    says: str = ""
    # It has a checkpoint folder, from which a later job must resume.
    on_disk: bool = False
    # This machine must give its work away, and no other.
    slow_machine: int = None


def _deaths(random):
    """Each machine in turn, and then two at once, which three copies outlive."""
    a, b, c, d, e = random.sample(range(5), 5)
    return [
        [fault(f.KillRank, 0, [2 * a])],
        [fault(f.KillAgent, 0, [b])],
        [fault(f.LosePower, LONG, [c], through=a)],
        [fault(f.KillMachine, 1, [d], through=a, moves=True)],
        [fault(f.LosePower, LASTING, [a], through=b), fault(f.KillMachine, 1, [e], through=b)],
    ]


def _pauses(random):
    """A machine that wakes has lost every other one, and so has lost some for the second time."""
    a, b, c, d, _ = random.sample(range(5), 5)
    return [
        [fault(f.StopMachine, LASTING, [a])],
        [fault(f.StopMachine, LONG, [b])],
        [fault(f.StopAgent, LASTING, [c])],
        [fault(f.StopRank, LASTING, [2 * d + 1])],
        [fault(f.StopMachine, LASTING, [a]), fault(f.StopAgent, LASTING, [b], delay=3.3)],
    ]


def _cuts(random):
    a, b, c, d, e = random.sample(range(5), 5)
    return [
        [fault(f.Cut, LONG, [a, b], [c, d, e])],
        [fault(f.Cut, LONG, [0], [1])],
        [fault(f.CutOutbound, LONG, [c], [d])],
        [fault(f.CutInbound, LONG, [0])],
        [fault(f.CutOutbound, LONG, [e])],
    ]


def _failing_paths():
    """No generation of three machines avoids both paths, and the first has mended only just now."""
    faults = [
        fault(f.CutLargePackets, 30, [0], [1]),
        fault(f.CutLargePackets, 30, [2], [3], delay=30),
    ]
    return TeamPlan("two-failing-paths", [faults], 4, 1, ["fewest=3"], least_seconds=30)


def _racks():
    """Machines 0 and 1 are a rack, and would keep each other's only copies if that were ignored."""

    def lose(first):
        return [fault(f.LosePower, LASTING, [each], through=5) for each in (first, first + 1)]

    rounds = [lose(0), lose(2), [fault(f.Cut, LONG, [4, 5])]]
    return TeamPlan("racks", rounds, 6, 1, ["copies=2", "fewest=4", "machines_per_rack=2"])


def _beyond_the_promises():
    def restart(*machines):
        return [[fault(f.KillMachine, 1, [machine], through=4) for machine in machines]]

    return [
        TeamPlan(name, rounds, 5, 1, [copies, "patience=15"], stops_with=words)
        for name, rounds, copies, words in [
            ("every-copy", restart(0, 1), "copies=2", "the last checkpoint is lost"),
            # Every shard survives, so only the votes of the restarted machines are missing.
            ("most-voters", restart(0, 1, 2), "copies=5", "no quorum"),
        ]
    ]


def _with_a_folder():
    """Machine 0 leads the writing at first. Those that are cut off or frozen keep the folder."""
    rounds = [
        [fault(f.StopMachine, LASTING, [0])],
        [fault(f.Cut, LASTING, [1], [0, 2, 3, 4])],
        [fault(f.LosePower, 1, [2], through=3)],
    ]
    return [
        TeamPlan(name, rounds, 5, 1, [copies, "fewest=3"], on_disk=True)
        for name, copies in {"folder": "copies=3", "folder-alone": "copies=0"}.items()
    ]


def _slow_machines():
    """Machines 0 to 2 compute, and slot 2 has twice the work. Machine 3 or 4 would stand in."""
    ways = {
        "stolen-cores": (f.StealCores, 0, []),
        "stolen-cores-and-rare-saves": (f.StealCores, 1, ["asks=1", "steps_between_saves=120"]),
        "stolen-cores-that-ranks-share": (f.StealCores, 0, ["heavy=4"]),
        "slow-link": (f.SlowLink, 1, ["block=1000000"]),
        "slow-machine-dies-in-the-change": (f.StealCores, 1, ["die_while_agreeing=1"]),
        "stand-in-dies-in-the-change": (f.StealCores, 1, ["die_when_standing_in=1"]),
    }
    for name, (kind, slow, options) in ways.items():
        yield TeamPlan(
            name,
            [[fault(kind, LONG, [slow])]],
            5,
            3 if name.endswith("share") else 1,
            ["work=10", "heavy=2", *options],
            least_seconds=1,
            pinned=True,
            confined_to=5,
            spare_machines=2,
            slow_machine=slow,
        )


def _galaxies():
    """Machines 0 and 1 compute, and machine 2 holds the third copies.

    A harmless pause of a holder keeps a save open, and one of any voter keeps a recovery open.
    """
    victims = {
        "kill-rank": (f.KillRank, 0),
        "kill-agent": (f.KillAgent, 0),
        "lose-power": (f.LosePower, 1),
        "stop-rank": (f.StopRank, LASTING),
        "stop-agent": (f.StopAgent, LASTING),
        "stop-machine": (f.StopMachine, LASTING),
        "cut": (f.Cut, LASTING),
        "cut-one-way": (f.CutInbound, LASTING),
    }
    moments = {
        "step": [],
        "save": [fault(f.StopMachine, 2, [2])],
        "recovery": [fault(f.StopMachine, 2, [4]), fault(f.KillRank, 0, [1], delay=0.4)],
    }
    for name, (kind, seconds) in victims.items():
        options = {"through": 3} if kind is f.LosePower else {}
        blow = fault(kind, seconds, [0], delay=1.5, **options)
        for moment, setting in moments.items():
            rounds = [[*setting, blow]]
            yield TeamPlan(
                f"galaxy-{name}-in-a-{moment}", rounds, 5, 1, program="galaxy", spare_machines=3
            )


def teams(random):
    mixed = [
        TeamPlan(f"{name}-{way}", rounds(random), 5, 2, ["fewest=6"], spare_machines=spares)
        for name, rounds in {"deaths": _deaths, "pauses": _pauses, "cuts": _cuts}.items()
        for way, spares in {"shrinking": 0, "with-a-spare": 1}.items()
    ]
    full_budget = TeamPlan(
        "full-budget",
        [[fault(f.KillRank, 0, [1])]],
        client_options=["budget=1000000", "overflow=1"],
        says="needs a checkpoint_bytes of",
    )
    plans = [*mixed, _failing_paths(), _racks(), full_budget, *_beyond_the_promises()]
    return [*plans, *_with_a_folder(), *_slow_machines(), *_galaxies()]
