"""The faults. Each one prepares, begins and ends, and is logged with the times around that."""

import itertools
import select
import signal
import subprocess
import sys
import threading
import time

from job import can_run, run, send_signal

_table_numbers = itertools.count()
# Seconds. The injector that oversleeps by more can't vouch for the times in its log.
LONGEST_OVERSLEEP = 0.25


def sleep_until(moment):
    """Returns by how much it overslept."""
    moment = max(moment, time.time())
    time.sleep(max(0.0, moment - time.time()))
    return time.time() - moment


class Fault:
    """`what`, `targets` and `others` are as in the fault log."""

    what = None
    # Ending takes this long at most, usually. A fault of 2 s must be over by then, not ending.
    lead = 0.02
    # How long it keeps the injector busy after its end.
    aftermath = 0
    # Nothing ends it, so the log says "never".
    permanent = False

    def __init__(self, job, seconds, targets, others=()):
        self.job = job
        self.seconds = seconds
        self.targets = list(targets)
        self.others = list(others)
        self.delay = 0

    @property
    def machine(self):
        return self.job.machines[self.targets[0] % len(self.job.machines)]

    def prepare(self):
        pass

    def await_moment(self):
        """Called when the fault is due. Returns the time from which it is logged, and lasts."""
        return time.time()

    def round_start(self, due):
        """From when the other faults of a round count their delays, if this is its first."""
        return due

    def begin(self):
        raise NotImplementedError

    def await_onset(self, start):
        """If the fault may not be in force when `begin` returns, returns how long after
        `start` it was seen to be."""
        return None

    def end(self):
        pass

    def follow_up(self):
        """Returns further words for the log."""
        return []

    def inject(self, when):
        when += self.delay
        sleep_until(when - 0.3)
        self.prepare()
        overslept = sleep_until(when)
        start = self.await_moment()
        self.begin()
        begun = time.time()
        onset = self.await_onset(start)
        overslept = max(overslept, onset or 0, sleep_until(start + self.seconds - self.lead))
        ending = time.time()
        self.end()
        ended = time.time()
        sides = [",".join(map(str, side)) for side in (self.targets, self.others) if side]
        sides += self.follow_up()
        if onset is not None:
            sides.append(f"onset={onset:.4f}")
        margin = max(begun - start, ended - ending)
        until = "never" if self.permanent else f"{ended:.4f}"
        with open(self.job.folder / "faults.log", "a") as log:
            log.write(
                f"{start:.4f} {until} {self.what} {' '.join(sides)} margin={margin:.4f}"
                f" # {type(self).__name__}, {self.seconds} s\n"
            )
        if overslept > LONGEST_OVERSLEEP:
            raise RuntimeError(
                f"{self.job.folder}: the injector was starved for {overslept:.2f} s,"
                " so this job proves nothing, either way"
            )


class Signal(Fault):
    def find(self):
        raise NotImplementedError

    def prepare(self):
        self.processes = self.find()
        if not self.processes:
            raise RuntimeError(f"{self.job.folder}: nothing to {self.what} {self.targets}")


class Kill(Signal):
    def begin(self):
        send_signal(self.processes, signal.SIGKILL)


class Stop(Signal):
    def begin(self):
        send_signal(self.processes, signal.SIGSTOP)

    def await_onset(self, start):
        """A process runs on until the one thread that got the signal has had a core."""
        for process in self.processes:
            while can_run(process) and time.time() - start <= LONGEST_OVERSLEEP:
                time.sleep(0.0002)
        return time.time() - start

    def end(self):
        send_signal(reversed(self.processes), signal.SIGCONT)


class KillRank(Kill):
    what = "kill-rank"

    def find(self):
        return self.job.process_of_rank(self.targets[0])


class FailRank(KillRank):
    """The rank leaves the job and returns 1 from `main`, as soon as it has finished computing."""

    what = "fail-rank"

    def begin(self):
        send_signal(self.processes, signal.SIGUSR2)

    def end(self):
        deadline = time.time() + 5
        while set(self.processes) & set(self.find()):
            if time.time() > deadline:
                raise RuntimeError(f"{self.job.folder}: rank {self.targets[0]} did not end")
            time.sleep(0.02)


class KillAgent(Kill):
    what = "kill-agent"

    def find(self):
        return self.machine.agents()


class StopRank(Stop):
    what = "stop-rank"
    find = KillRank.find


class StopAgent(Stop):
    what = "stop-agent"
    find = KillAgent.find


class StopMachine(Stop):
    what = "stop-machine"

    def find(self):
        return self.machine.everything()


class StopLauncher(Stop):
    what = "stop-launcher"

    def find(self):
        return self.machine.launchers()


class StealCores(Fault):
    """A real-time process takes 60% of each core of some pinned machines, as a busy host would."""

    what = "steal"
    THIEF = """
import os, time
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
parent = os.getppid()
while os.getppid() == parent:
    end = time.monotonic() + 0.003
    while time.monotonic() < end:
        pass
    time.sleep(0.002)
"""

    def begin(self):
        machines = [self.job.machines[index] for index in self.targets]
        cores = [core for each in machines for core in self.job.cores_of(each).split(",")]
        self.thieves = [
            subprocess.Popen(["taskset", "--cpu-list", core, sys.executable, "-c", self.THIEF])
            for core in cores
        ]

    def end(self):
        for thief in self.thieves:
            thief.kill()
            thief.wait()


class SlowLink(Fault):
    """Limits a machine to 200 Mbit/s each way."""

    what = "slow-link"
    lead = 0.1

    def _shape(self, verb, *words):
        ends = {self.job.switch: f"port{self.machine.socket}", self.machine.namespace: "eth0"}
        for namespace, device in ends.items():
            run("tc", "-netns", namespace, "qdisc", verb, "dev", device, "root", *words)

    def begin(self):
        self._shape("add", "tbf", "rate", "200mbit", "burst", "128kb", "latency", "20ms")

    def end(self):
        self._shape("delete")


class StopBeforeCopy(Signal):
    """Begins at the process's next such call, for which the rest of its round waits too. A rank
    that computes may make none for 1.5 s."""

    call = None

    def __init__(self, job, seconds, targets):
        super().__init__(job, seconds, targets)
        self.held_since = None
        self.held_or_missed = threading.Event()

    def inject(self, when):
        try:
            super().inject(when)
        finally:
            self.held_or_missed.set()

    def await_moment(self):
        command = [self.job.build / "tests/faults-stop-before-copy", self.processes[0], self.call]
        self.tracer = subprocess.Popen(map(str, command), stdout=subprocess.PIPE)
        answered = select.select([self.tracer.stdout], [], [], 2)[0]
        moment = answered and self.tracer.stdout.readline()
        if not moment:
            self.end()
            raise RuntimeError(f"{self.job.folder}: nothing called {self.call} in 2 s")
        self.held_since = float(moment)
        return self.held_since

    def round_start(self, due):
        self.held_or_missed.wait()
        if self.held_since is None:
            raise RuntimeError(f"{self.job.folder}: a fault was left out, as its stop had missed")
        return self.held_since

    def begin(self):
        self.held_or_missed.set()

    def end(self):
        self.tracer.kill()
        self.tracer.communicate()


class StopAgentBeforeCopy(StopBeforeCopy):
    what = "stop-agent"
    call = "process_vm_writev"
    find = KillAgent.find


class StopRankBeforeCopy(StopBeforeCopy):
    """Catches one of the library's threads as it is about to hand over a block's pages."""

    what = "stop-rank"
    call = "vmsplice"
    find = KillRank.find


class Filter(Fault):
    """Drops packets on the bridge, where neither end's kernel can see it happen."""

    lead = 0.1
    condition = ""
    both_ways = True

    def prepare(self):
        self.table = f"bridge fault{next(_table_numbers)}"
        everyone = range(len(self.job.machines))
        far = self.others or [index for index in everyone if index not in self.targets]
        self.directions = [(self.targets, far)] + [(far, self.targets)] * self.both_ways

    def begin(self):
        def ports(side):
            return "{" + ", ".join(f'"port{self.job.machines[i].socket}"' for i in side) + "}"

        rules = "".join(
            f"iifname {ports(source)} oifname {ports(destination)} ether type ip"
            f" {self.condition} drop\n"
            for source, destination in self.directions
        )
        chain = "type filter hook forward priority 0;\n" + rules
        self._nft(f"table {self.table} {{\nchain faults {{\n{chain}}}\n}}\n")

    def end(self):
        self._nft(f"delete table {self.table}\n")

    def _nft(self, script):
        run("nsenter", f"--net=/run/netns/{self.job.switch}", "nft", "-f", "-", text=script)


class Cut(Filter):
    what = "cut"


class CutOutbound(Filter):
    what = "cut-one-way"
    both_ways = False


class CutInbound(CutOutbound):
    def prepare(self):
        super().prepare()
        self.directions = [(far, near) for near, far in self.directions]


class CutLargePackets(CutOutbound):
    condition = "ip length > 1000"


class LightLoss(Filter):
    what = "loss"
    condition = "numgen random mod 100 < 1"


class HeavyLoss(Filter):
    what = "loss"
    condition = "numgen random mod 100 < 10"


class Reset(Fault):
    """Destroys a machine's TCP connections, again and again for as long as the fault lasts."""

    what = "reset"

    def begin(self):
        hosts = [self.job.machines[index].host for index in self.others]
        only = " or ".join(f"dst {host}" for host in hosts).split()
        command = self.machine.inside("ss", "--kill", "--tcp", "--no-header", "--numeric")
        destroyed = ""
        last = time.time() + self.seconds - 0.3
        while True:
            destroyed += run(*command, "state", "established", *only)
            if time.time() > last:
                break
            time.sleep(0.25)
        if not destroyed:
            raise RuntimeError(f"{self.job.folder}: no connection was reset")


class KillMachine(Signal):
    """Its kernel lives on, and tells the peers that the connections are closed."""

    what = "kill-machine"
    find = StopMachine.find

    def __init__(self, job, seconds, targets, through, moves=False):
        super().__init__(job, seconds, targets)
        self.through = through
        self.moves = moves

    def begin(self):
        self.job.power_off(self.machine, self.processes)

    def end(self):
        self.machine.port += self.moves
        self.job.rejoin(self.machine, self.job.machines[self.through], wrong_clock=self.moves)


class LosePower(KillMachine):
    """Nothing tells the peers: the machine's link goes down first, and its sockets vanish."""

    def begin(self):
        send_signal(self.processes, signal.SIGSTOP)
        run(*self.machine.inside("ip", "link", "set", "eth0", "down"))
        super().begin()
        run(*self.machine.inside("ss", "--kill", "--tcp"))

    def end(self):
        run(*self.machine.inside("ip", "link", "set", "eth0", "up"))
        super().end()


class LosePowerForGood(LosePower):
    permanent = True

    def __init__(self, job, targets):
        super().__init__(job, 0, targets, through=None)

    def end(self):
        self.machine.gone = True


class ReplaceMachine(KillMachine):
    """Only pauses it. Another host takes its place, and `sleeps` s later it wakes as a zombie."""

    # Long enough for a zombie to do harm, and for its own errors to fall due.
    HAUNTING = 12

    def __init__(self, job, seconds, targets, through, sleeps, moves=False, new_agent=False):
        super().__init__(job, seconds, targets, through, moves)
        self.sleeps = sleeps
        self.new_agent = new_agent
        self.aftermath = sleeps + self.HAUNTING

    def prepare(self):
        self.zombie = self.machine
        self.spare = self.job.spare_for(self.zombie)
        super().prepare()

    def begin(self):
        send_signal(self.processes, signal.SIGSTOP)

    def end(self):
        self.job.machines[self.zombie.index] = self.spare
        super().end()

    def follow_up(self):
        time.sleep(self.sleeps)
        if self.new_agent:
            send_signal(self.zombie.agents(), signal.SIGKILL)
        woken = time.time()
        send_signal(reversed(self.processes), signal.SIGCONT)
        time.sleep(self.HAUNTING)
        self.job.power_off(self.zombie)
        return [f"woken={woken:.4f}"]


class KillLauncher(KillMachine):
    """Kills only the process that was started, which must take the rest of its machine along."""

    def begin(self):
        self.machine.launcher.kill()
        self.machine.launcher.wait()
        deadline = time.time() + 5
        while self.machine.everything():
            if time.time() > deadline:
                raise RuntimeError(f"{self.job.folder}: processes outlived their launcher")
            time.sleep(0.01)
