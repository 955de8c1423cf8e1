"""Jobs of an MPI program under `--on-failure rerun`, their faults, and what their records must show."""

import re
import time
from dataclasses import dataclass

import faults as f
from job import Job
from plan import fault
from team_plans import TeamPlan

# Seconds, beyond the error deadline, from a fault until every rank of the next attempt runs.
RERUN_TIME = 5
# Seconds for which a frozen machine's ranks may run once it has woken.
WAKING = 1
# It outlasts the start of the next attempt.
LONG = 12


@dataclass
class RerunPlan(TeamPlan):
    # For each round, whether it must end the attempt. If not, it must leave that alone.
    harms: tuple = ()


class RerunJob(Job):
    def __init__(self, plan, *arguments):
        super().__init__(*arguments)
        self.plan = plan
        self.policy = "rerun"
        self.shape += ["--spare-machines", plan.spare_machines, "--meet-timeout", 20]

    def command(self, _client_options):
        return [self.build / "tests/restart_file_ranks", self.folder, *self.plan.client_options]

    def _launch(self, machine, options, prefix=()):
        later = " ".join(f"'{word}'" for word in [*self.client, "restart"])
        super()._launch(machine, [*options, "--rerun-command", later], prefix)

    def good_statuses(self):
        return (1,) if self.plan.stops_with else (0,)

    def wait(self, deadline):
        (self.folder / "end").touch()
        troubles = super().wait(deadline)
        log = "".join(each.read_text() for each in sorted(self.folder.glob("machine-*.log")))
        lives, faults = ((self.folder / name).read_text() for name in ("lives", "faults.log"))
        return troubles + [f"{self.folder}: {x}" for x in check(self.plan, log, lives, faults)]


def check(plan, log, lives, faults):
    size = (plan.machines - plan.spare_machines) * plan.ranks_per_machine
    signs = [(int(a), int(r), int(s), float(t)) for a, r, s, t in map(str.split, lives.splitlines())]
    logged = sorted((float(start), *rest[:2]) for start, *rest in map(str.split, faults.splitlines()))
    wakings = [float(end) for _, end, what in logged if what == "stop-machine"]
    births = {}
    for attempt, rank, _, moment in signs:
        births.setdefault(attempt, {}).setdefault(rank, moment)

    if any(sign[2] != size for sign in signs) or any(len(x) != size for x in births.values()):
        yield f"an attempt did not have {size} ranks"
    for attempt, rank, _, moment in signs:
        is_late = moment > min(births.get(attempt + 1, {0: time.time()}).values())
        if is_late and not any(-0.1 < moment - waking < WAKING for waking in wakings):
            yield f"rank {rank} of attempt {attempt} ran at {moment}, beside the next"
            break
    rounds = iter(logged)
    starts = [min(next(rounds)[0] for _ in faults) for faults in plan.rounds]
    blows = [start for start, harms in zip(starts, plan.harms) if harms]
    if sorted(births) != list(range(1, len(blows) + 2 - bool(plan.stops_with))):
        yield f"{len(blows)} harmful rounds gave the attempts {sorted(births)}"
        return
    for attempt, blow in zip(sorted(births)[1:], blows):
        delay = max(births[attempt].values()) - blow
        print(f"{plan.name}: attempt {attempt} ran {delay:.1f} s after its fault", flush=True)
        if not 0 < delay < int(plan.settings.get("ORRERY_ERROR_DEADLINE", 5)) + RERUN_TIME:
            yield f"attempt {attempt} ran {delay:.1f} s after its fault"
    results = re.findall(r"finished (\d+) steps with the sum (\d+)", log)
    is_right = [int(total) == int(steps) * size * (size + 1) // 2 for steps, total in results]
    if is_right != [True] * (not plan.stops_with) or plan.stops_with not in log:
        yield f"the job has ended with the results {results}"


def _plan(name, machines, spares, rounds, options=(), **more):
    harms, faults = zip(*rounds)
    plan = RerunPlan(name, list(faults), machines, 2, list(options), **more)
    plan.spare_machines, plan.harms = spares, harms
    return plan


def reruns(_random):
    """The first machine holds the meeting, and is the first to go."""
    deaths = [
        (True, [fault(f.LosePower, LONG, [0], through=1)]),
        (True, [fault(f.KillRank, 0, [2])]),
        # Only the machine that has come back can take this place.
        (True, [fault(f.LosePowerForGood, [1])]),
    ]
    cuts = [
        (False, [fault(f.Cut, 2, [0])]),
        (False, [fault(f.Cut, LONG, [4])]),
        # A whole attempt is on the smaller side, and has no reason of its own to stop.
        (True, [fault(f.Cut, LONG, [0, 1])]),
    ]
    pauses = [
        (False, [fault(f.StopMachine, LONG, [machine]) for machine in range(3)]),
        (True, [fault(f.StopMachine, LONG, [0])]),
        (True, [fault(f.CutInbound, LONG, [1])]),
    ]
    # The machine returns while the others wait for its lease to end.
    brief = [(True, [fault(f.Cut, seconds, [0])]) for seconds in (6, 7)]
    no_quorum = [(True, [fault(f.LosePowerForGood, [machine]) for machine in (0, 1)])]
    return [
        _plan("deaths", 4, 1, deaths),
        _plan("cuts", 5, 3, cuts, ["stubborn"], least_seconds=1),
        _plan("brief-cuts", 3, 0, brief, least_seconds=1),
        _plan("pauses", 3, 1, pauses, ["stubborn"], least_seconds=1),
        _plan("no-quorum", 3, 2, no_quorum, stops_with="too few machines"),
    ]
