"""Jobs of an MPI program under `--on-failure rerun`, their faults, and what their records must show."""

import re
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

import faults as f
from job import Job, run, send_signal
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
    # One command starts all machines.
    through_ssh: bool = False


class RerunJob(Job):
    def __init__(self, plan, *arguments):
        super().__init__(*arguments)
        self.plan = plan
        self.policy = "rerun"
        self.shape += ["--spare-machines", plan.spare_machines, "--meet-timeout", 20]

    def command(self, _client_options):
        return [self.build / "tests/restart_file_ranks", self.folder, *self.plan.client_options]

    @property
    def later(self):
        return ["--rerun-command", " ".join(f"'{word}'" for word in [*self.client, "restart"])]

    def _launch(self, machine, options, prefix=()):
        super()._launch(machine, [*options, *self.later], prefix)

    def good_statuses(self):
        return (1,) if self.plan.stops_with else (0,)

    def wait(self, deadline):
        (self.folder / "end").touch()
        troubles = super().wait(deadline)
        log = "".join(each.read_text() for each in sorted(self.folder.glob("machine-*.log")))
        lives, faults = ((self.folder / name).read_text() for name in ("lives", "faults.log"))
        return troubles + [f"{self.folder}: {x}" for x in check(self.plan, log, lives, faults)]


class SshRerunJob(RerunJob):
    """Its command runs on the switch, where no cut between machines touches its connections."""

    SSHD = Path(__file__).resolve().parents[2] / "launch/sshd.sh"

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.servers = []
        self.starter = None

    def _launch_all(self):
        keys = self.folder / "ssh"
        run(self.SSHD, keys)
        run("ip", "-netns", self.switch, "address", "add", "10.213.0.254/24", "dev", "bridge0")
        for machine in self.machines:
            server = [*self._pinned(machine), self.SSHD, keys, f"machine-{machine.index}"]
            self.servers.append(subprocess.Popen(machine.inside(*server)))
        hosts = ",".join(machine.host for machine in self.machines)
        command = ["nsenter", f"--net=/run/netns/{self.switch}", *self._pinned(self.machines[0])]
        command += [self.build / "bin/orrery", "run", "--hosts", hosts, "--bind", "none", "--verbose"]
        command += ["--ssh", f"ssh -F {keys}/ssh_config -o ConnectionAttempts=5", *self.shape]
        command += [*self.later, "--on-failure", self.policy, "--", *self.client]
        with open(self.folder / "machine-0.log", "a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            self.starter = subprocess.Popen(list(map(str, command)), env=self.environment, **streams)

    def _pinned(self, machine):
        return ["taskset", "--cpu-list", self.cores_of(machine)]

    def wait(self, deadline):
        for machine in self.machines:
            machine.launcher = self.starter
        troubles = super().wait(deadline)
        left = [machine.index for machine in self.machines if machine.everything()]
        return troubles + [f"{self.folder}: processes are left on machine {index}" for index in left]

    def close(self):
        for machine in self.machines[: len(self.servers)]:
            send_signal(machine.processes("sshd"), signal.SIGKILL)
        for process in filter(None, [self.starter, *self.servers]):
            process.kill()
            process.wait()
        super().close()


def job_for(plan, *arguments):
    return (SshRerunJob if plan.through_ssh else RerunJob)(plan, *arguments)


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
    # Neither a suspension nor a long cut may cost a host its connection. The last fault needs the
    # machine that was cut off.
    by_one_command = [
        (False, [fault(f.StopMachine, LONG, [machine]) for machine in range(4)]),
        (True, [fault(f.Cut, LONG, [1])]),
        (True, [fault(f.LosePowerForGood, [0])]),
    ]
    return [
        _plan("through-ssh", 4, 1, by_one_command, through_ssh=True),
        _plan("deaths", 4, 1, deaths),
        _plan("cuts", 5, 3, cuts, ["stubborn"], least_seconds=1),
        _plan("brief-cuts", 3, 0, brief, least_seconds=1),
        _plan("pauses", 3, 1, pauses, ["stubborn"], least_seconds=1),
        _plan("no-quorum", 3, 2, no_quorum, stops_with="too few machines"),
    ]
