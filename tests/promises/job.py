"""A job with one network namespace for each machine, and the faults that befall it."""
import collections
import contextlib
import glob
import itertools
import json
import mmap
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time

from cores import CoreWatch
from path_rules import PATHS

(
    QUIET_AT,
    END_AT,
    STORM,
    LAST_ERROR,
    LIVES,
    _,
    DRAIN,
    TRAP_PROCESS,
    TRAP_SIGNAL,
    TRAP_RANK,
    TRAP_FIRED,
    CHANGING,
) = range(
    12
)  # Words of the workload's Board.
COMMAND, PROCESS, AGENT, EXPOSURE, LEFT_AT, STARTING, SLOT = range(7)
EMPTIED = 16 + 8 * 256 + 256
SLOWNESS = EMPTIED + 3 * 256
PATH_COUNTS = SLOWNESS + 3 * 256
COMMANDS = [
    "leave",
    "exit",
    "compute",
    "leave_and_return",
    "leave_abruptly",
    "leave_and_power_off",
    "leave_and_be_killed",
]
LEAVES = [kind for kind in COMMANDS if kind.startswith("leave")]
CUTS = "cut cut_one_way isolate isolate_one_way partition cut_tcp cut_udp cut_large reject link_down hold_back flap reset reset_storm loss".split()
DAMAGE = "damage damage_all damage_large".split()  # Only the first lets enough through.
SCRIPTS = (
    """leave_behind_cut leave_with_second_fault death_behind_cut rejoin_behind_cut barrage
    successor_behind_hold death_amid_damage mass_failure""".split()
)  # Each is several faults.
KINDS = (
    """kill_rank kill_agent kill_machine power_off stop_rank stop_agent stop_machine stop_and_replace stutter
           kill_starting_rank kill_starting_agent""".split()
    + CUTS
    + DAMAGE
    + COMMANDS
    + SCRIPTS
)
SLOW = ["slow_page", "slow_pages", "behind_slow_pages"]  # Only for `ranks`, and only by name.
SUSPENSION = ["stop_job"]  # Only by name, and alone, since it stops the clock of any other fault.
CARDS = ["card_cut", "card_one_way", "card_down"]  # With `--cards`. Those of one episode hit the same card of their machines.
QUICK = "kill_rank kill_rank kill_agent leave_and_return leave_abruptly leave_and_be_killed exit reset cut stop_rank stop_agent".split()
REJOINS = "kill_machine power_off stop_and_replace leave leave_and_power_off leave_behind_cut rejoin_behind_cut mass_failure".split()  # These may need `--rejoin`.
PARTS = "buffered probe collective started withdraw hoard cancel truncate give_up windows twin remake race successor bad_buffer strided".split()
BUDGETS = dict(
    unexpected="unexpected-bytes",
    envelopes="envelope-limit",
    buffered="buffered-bytes",
    pinned="pinned-bytes",
)
now = time.time_ns


def sh(command, **more):
    return subprocess.run(command, shell=True, check=True, text=True, timeout=120, **more)


def started_by(pid, ancestor):
    with contextlib.suppress(OSError):
        while pid > 1 and pid != ancestor:
            pid = int(open(f"/proc/{pid}/stat").read().rsplit(")")[-1].split()[1])
    return pid == ancestor


class Job:
    def __init__(self, options, folder):
        self.options, self.folder, self.faults, self.notes = options, folder, [], []
        self.machines, self.per = range(options.machines), options.ranks_per_machine
        self.prefix, self.tables = f"fck{os.getpid()}", itertools.count()
        self.launchers, self.ports, self.secret = {}, {}, os.urandom(16).hex()
        self.drains, self.starts, self.trap, self.moved = [], [], threading.Lock(), set()
        self.long_drains, self.polled, self.seen = 0, {}, collections.Counter()
        self.cards, self.frail_card = range(getattr(options, "cards", 1)), 0
        self.number, self.slots, self.watch = 0, None, None
        with open(f"{folder}/board", "w+b") as file:
            file.truncate(4 << 20)
            self.board = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")

    @property
    def paths(self):
        return dict(zip(PATHS, self.board[PATH_COUNTS:]))

    @property
    def moves(self):
        """The slow machine, the step and the generation of each change that a launcher has told of."""
        text = "".join(open(path, errors="replace").read() for path in glob.glob(f"{self.folder}/machine-*.log"))
        found = re.findall(r"moved the work of slow machine (\d+) .* at step (\d+) .* as generation (\d+)", text)
        return [list(map(int, move)) for move in found]

    def inside(self, machine):
        return f"nsenter --net=/run/netns/{self.prefix}-{machine} "

    def addresses(self, machine, cards=None):
        """All that it may have."""
        return [f"10.{78 + card}.0.{machine + host}" for card in cards or self.cards for host in (1, 101)]

    def address(self, machine, card=0):
        return self.addresses(machine, [card])[machine in self.moved]

    def ranks(self, machine):
        return list(range(machine * self.per, (machine + 1) * self.per))

    def word(self, rank, field):
        return 16 + 8 * rank + field

    def process_of(self, rank):
        return self.board[self.word(rank, PROCESS)]

    def cores(self, m):
        o, cores = self.options, sorted(os.sched_getaffinity(0))
        share = {"none": 0, "full": self.per, "spare": self.per + 1}[o.pin]
        if share > len(cores):
            sys.exit(f"--pin {o.pin} needs {share} cores")
        o.crowded = o.crowded or share * o.machines > len(cores)  # Machines then share cores.
        return [cores[(m * share + i) % len(cores)] for i in range(share)] or cores

    def build_network(self):
        hub = f"{self.prefix}-hub"
        sh(f"ip netns add {hub}")
        for card in self.cards:
            sh(f"ip -n {hub} link add switch{card} up type bridge")
        for m in self.machines:
            name = f"{self.prefix}-{m}"
            sh(f"ip netns add {name} && ip -n {name} link set lo up")
            for card in self.cards:
                sh(
                    f"ip -n {hub} link add port{m}-{card} type veth peer name eth{card} netns {name} && "
                    f"ip -n {hub} link set port{m}-{card} master switch{card} up && "
                    f"ip -n {name} addr add {self.address(m, card)}/24 dev eth{card} && ip -n {name} link set eth{card} up"
                )
                if self.options.mbit:
                    sh(f"tc -n {name} qdisc add dev eth{card} root tbf rate {self.options.mbit}mbit burst 512k latency 100ms")

    def move(self, m):
        """Gives a machine that is down its other addresses."""
        self.moved ^= {m}
        for card in self.cards:
            sh(f"ip -n {self.prefix}-{m} addr flush dev eth{card} && ip -n {self.prefix}-{m} addr add {self.address(m, card)}/24 dev eth{card}")

    def unplug(self, m, cards):
        """Returns what heals it."""
        turn = lambda state: [sh(f"ip -n {self.prefix}-{m} link set eth{card} {state}") for card in cards]
        turn("down")
        return lambda: turn("up")

    def fail_a_card(self, kind, m, arrows, seconds, dice):
        """It excuses no error. Another card works, so the rules take it for a cut that is over at once."""
        f = dict(kind=kind, machine=m, ranks=[], links=arrows, hard=False, must=False, dead=False, begin=now(), card=self.frail_card)
        arrows = dice.choice([arrows[0::2], arrows[1::2]]) if kind == "card_one_way" else arrows
        rule = f"ip saddr 10.{78 + self.frail_card}.0.0/24 counter drop"
        heal = self.unplug(m, [self.frail_card]) if kind == "card_down" else self.in_switch(arrows, rule)
        f["applied"] = f["healing"] = f["healed"] = now()
        time.sleep(seconds)
        lost = heal()
        self.seen["packets lost on a failed card"] += lost if kind != "card_down" else 0
        self.faults.append(f)

    def reboot(self, m, dice, witness, uncut, f):
        self.launchers[m].wait(), self.reset(m), uncut()
        if self.options.policy not in ("restart", "recover", "rerun"):
            return self.launchers.pop(m)
        f["moved"] = dice.random() < self.options.move
        if f["moved"]:
            self.move(m)
        self.launch(m, dice, witness)

    def processes(self, machine):
        """Only what we started can be in our namespace."""
        wanted, found = os.stat(f"/run/netns/{self.prefix}-{machine}").st_ino, []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if os.stat(f"/proc/{pid}/ns/net").st_ino == wanted:
                    found.append(int(pid))
        return found

    def signal(self, pids, *numbers):
        for number, pid in itertools.product(numbers, pids):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def agents(self, m, names=("orrery-agent",)):
        found = []
        for pid in self.processes(m):
            with contextlib.suppress(OSError):
                if open(f"/proc/{pid}/comm").read().strip() in names:
                    found.append(pid)
        return found

    def wait(self, condition, seconds):
        limit = now() + seconds * 1e9
        while not condition() and now() < limit:
            time.sleep(0.001)
        return condition()

    def strike(self, pid, number, rank, dice, f):
        """Signals one process, if possible from the rank that sees a block of `rank` half copied.
        That rank springs the trap only if the process still lives, as another fault may have ended it."""
        if dice.random() < self.options.mid_copy and self.trap.acquire(blocking=False):
            self.board[TRAP_FIRED], self.board[TRAP_SIGNAL], self.board[TRAP_RANK] = 0, number, rank
            self.board[TRAP_PROCESS] = pid
            self.wait(
                lambda: self.board[TRAP_FIRED] or not os.path.exists(f"/proc/{pid}/ns/net"), 1
            )
            self.board[TRAP_PROCESS] = 0
            time.sleep(0.002)
            f.update(begin=self.board[TRAP_FIRED] or now(), mid_copy=bool(self.board[TRAP_FIRED]))
            self.trap.release()
        if pid in self.processes(f["machine"]):
            f["struck"] = now()  # A successor may be there before this thread runs again.
            self.signal([pid], number)
        elif not f.get("mid_copy"):
            f.update(must=False, dead=False)  # Another fault came first.

    def note_the_end(self, pid, f):
        if self.wait(lambda: not os.path.exists(f"/proc/{pid}/ns/net"), 2):
            f["gone"] = now()

    def launch(self, m, dice, through=None, port=None):
        """Each start has a /dev/shm and a monotonic clock of its own, and maybe another port."""
        o = self.options
        start = self.board[self.word(256, m * self.per)] + 1
        for rank in self.ranks(m):
            self.board[self.word(256, rank)] = start
        self.starts.append((m, start, now()))
        self.ports[m] = port or 7104 + 8 * dice.randrange(2)  # Further engines take the next ones.
        entry = (
            f"--machines {o.machines} --ranks-per-machine {self.per} --meet {self.address(0)}:7000"
            if through is None
            else f"--rejoin {self.address(through)}:{self.ports[through]}"
        )
        if o.separate_jobs:
            entry = f"--machines 1 --ranks-per-machine {self.per} --meet {self.address(m)}:7000"
        mine = ",".join(map(str, self.cores(m)))
        listen = ",".join(f"{self.address(m, card)}:{self.ports[m]}" for card in self.cards)
        budgets = " ".join(
            f"--{flag} {getattr(o, name)}" for name, flag in BUDGETS.items() if getattr(o, name)
        )
        command = (
            f"mount -t tmpfs none /dev/shm && exec taskset -c {mine} {'setarch -R' * bool(o.sanitize)} {o.build}/bin/orrery run -v "
            f"--machine-index {0 if o.separate_jobs else m} {entry} --bind {'none' if o.pin == 'none' else 'core'} {budgets} --network {o.network} "
            f"--listen {listen} --on-failure {o.policy} --restarts-per-minute 1000 {o.launcher} "
            f"-- {self.folder}/workload {self.folder} {o.seed} {o.largest} {o.allocator} {o.pace} ,{','.join(o.without)}"
        )
        self.launchers[m] = subprocess.Popen(
            [
                *self.inside(m).split(),
                "unshare",
                "-mTf",
                f"--monotonic={dice.randrange(10**6)}",
                "sh",
                "-c",
                command,
            ],
            stdin=subprocess.DEVNULL,
            stdout=open(f"{self.folder}/machine-{m}.log", "a"),
            stderr=subprocess.STDOUT,
            env={
                **os.environ,
                "ORRERY_SECRET": self.secret,
                "FAULTS_START": str(start),
                "FAULTS_RANKS": str(o.machines * self.per),
                "FAULTS_SLOTS": str(self.slots),
                "FAULTS_JOB": str(self.number),
                "FAULTS_MACHINE": str(m),
                "FAULTS_COPIES": str(o.copies),
                **({"ORRERY_ENGINES": str(o.engines)} if o.engines else {}),
                **({"FAULTS_SLOW_MACHINES": "1"} if o.slow_machines else {}),
                **({"FAULTS_STOLEN": "1"} if o.stolen else {}),
                **({"FAULTS_THREADS": "1"} if o.threads else {}),
                "FAULTS_FIRST_RANK": str(m * self.per * o.separate_jobs),
                "FAULTS_RANKS_PER_MACHINE": str(self.per),
                **({"FAULTS_BURSTS": "1"} if o.bursts else {}),
                **({"FAULTS_PILES": "1"} if o.piles else {}),
                **({"FAULTS_SLOW_PAGES": "1"} if set(SLOW) & set(o.kinds) else {}),
            },
            start_new_session=True,
        )

    def filter(self, where, family, hook, rules):
        """Returns what heals it. That returns how many packets the rules have counted."""
        table = f"table {family} fault{next(self.tables)}"
        sh(
            self.inside(where) + "nft -f -",
            input=f"{table} {{\nchain c {{\ntype filter hook {hook} priority 0;\n{rules}\n}}\n}}\n",
        )

        def heal():
            listing = ""
            if "counter" in rules:
                listing = sh(self.inside(where) + f"nft list {table}", capture_output=True).stdout
            sh(self.inside(where) + f"nft delete {table}")
            return sum(map(int, re.findall(r"packets (\d+)", listing)))

        return heal

    def in_switch(self, arrows, *rules):
        """So no sender is told."""
        pairs = ", ".join(
            f"{x} . {y}" for a, b in arrows for x in self.addresses(a) for y in self.addresses(b)
        )
        lines = [f"ip saddr . ip daddr {{ {pairs} }} {rule}" for rule in rules]
        return self.filter("hub", "bridge", "forward", "\n".join(lines))

    def drop(self, arrows, condition=""):
        return self.in_switch(arrows, f"{condition} drop")

    def damage(self, kind, arrows, dice, f):
        """Changes a few bits of some payloads. Virtual cards leave TCP's and UDP's checksums to each other, so both pass it."""

        def change(at):  # nft changes only aligned words of 16 bits.
            word = f"@ih,{at // 2 * 16},16"
            return f"{word} set {word} ^ {dice.choice([1 << dice.randrange(16), dice.randrange(1, 1 << 16)])} counter"

        if kind == "damage":  # At 32 places from the first byte to the last, each as often.
            f["percent"] = dice.choice([0.2, 1, 5])
            often = f"numgen random mod 32000 < {round(10 * f['percent'])}"
            rules = [f"{often} {change(int(65000 ** dice.random()) - 1)}" for _ in range(32)]
        elif kind == "damage_large":
            rules = [f"meta length > 1400 {change(dice.randrange(1300))}"]
        else:
            rules = [change(dice.randrange(8))]
        heal = self.in_switch(arrows, *rules)
        return lambda: f.update(damaged=heal())

    def reset(self, m, other=None):
        to = " or ".join(f"dst {self.address(other, card)}" for card in self.cards) if other is not None else ""
        subprocess.run(
            self.inside(m) + f"ss -K -t state connected {to}",
            shell=True,
            capture_output=True,
            timeout=60,
        )

    def inject(self, kind, m, other, witness, seconds, delay, dice, since=None):
        """One fault, from start to end. `must`: it obliges errors. `hard`: it excuses them."""
        rank, rest = dice.choice(self.ranks(m)), [x for x in self.machines if x != m]
        both = lambda arrows: arrows + [(b, a) for a, b in arrows]
        outward = [(m, x) for x in rest]
        arrows = {
            "cut_one_way": [(m, other)],
            "isolate": both(outward),
            "link_down": both(outward),
            "hold_back": both(outward),
            "damage": both(outward),
            "isolate_one_way": dice.choice([outward, [(x, m) for x in rest]]),
            "partition": both([(a, b) for a in (m, other) for b in rest if b != other]),
        }.get(kind, both([(m, other)]))
        f = dict(kind=kind, machine=m, ranks=[], links=[], hard=seconds > 2, must=True, dead=False)
        time.sleep(delay)
        if kind in CARDS:
            return self.fail_a_card(kind, m, [arrow for x in rest for arrow in [(m, x), (x, m)]], seconds, dice)
        heal = lambda: None
        if (
            kind
            in (
                "kill_rank",
                "kill_agent",
                "leave_and_return",
                "leave_abruptly",
                "leave_and_be_killed",
            )
            and dice.random() < self.options.slow_restart
        ):
            launchers = self.agents(
                m, ("orrery", "orrery-job", "orrery-machine")
            )  # While these are stopped, nothing is restarted.
            self.signal(launchers, signal.SIGSTOP)
            f["slow_restart"], heal = seconds, lambda: self.signal(
                set(launchers) & set(self.processes(m)), signal.SIGCONT
            )
        if kind == "stutter":  # Many short stops, some of them longer than a courier is waited for.
            scope = dice.choice([PROCESS, AGENT])
            pids = [p for p in self.processes(m) if p == self.board[self.word(rank, scope)]]
            f.update(
                ranks=[rank] if scope == PROCESS else self.ranks(m),
                hard=False,
                must=False,
                begin=now(),
            )
            while now() < f["begin"] + seconds * 1e9:
                self.board[STORM] = 1
                self.signal(pids, signal.SIGSTOP), time.sleep(
                    dice.choice([0.002, 0.012, 0.05]) * dice.uniform(0.5, 2)
                )
                self.signal(pids, signal.SIGCONT), time.sleep(dice.uniform(0.002, 0.05))
            self.board[STORM], seconds = 0, 0
        elif kind in SLOW:  # Pages are stuck until it ends, or each for some milliseconds.
            f.update(ranks=[rank], hard=False, must=False, begin=now())
            until, each, count = (SLOWNESS + 3 * rank + field for field in range(3))
            self.board[each] = 10**10 if kind == "slow_page" else dice.choice([2, 20, 200]) * 10**6
            self.board[count], self.board[until] = 0, f["begin"] + int(seconds * 1e9)
            heal = lambda: f.update(slow_pages=self.board[count])
        elif kind.startswith(
            "kill_starting"
        ):  # A death, and then those of its successors as they start.
            agent = kind.endswith("agent")
            find = (
                lambda: self.agents(m)
                if agent
                else [p for p in [self.board[self.word(rank, STARTING)]] if p]
            )
            f.update(
                ranks=self.ranks(m) if agent else [rank],
                hard=True,
                dead=True,
                must=False,
                begin=now(),
            )
            killed = set()
            for _ in range(dice.choice([2, 3, 6])):
                if not self.wait(lambda: set(find()) - killed, 3):
                    break
                pids = set(find()) - killed
                time.sleep(dice.choice([0, 0.002, 0.02, 0.2]) * dice.random())
                self.signal(pids & set(self.processes(m)), signal.SIGKILL), killed.update(pids)
            seconds = 0
        elif kind.startswith(("kill", "stop", "power")):
            scope, machines = kind.split("_")[1], self.machines if kind in SUSPENSION else [m]
            hosted = lambda: [pid for x in machines for pid in self.processes(x)]
            pids = hosted()
            if scope == "job":
                f.update(hard=False, must=False)
            if scope in ("rank", "agent"):
                pids = [
                    p
                    for p in pids
                    if p == self.board[self.word(rank, PROCESS if scope == "rank" else AGENT)]
                ]
            if not pids:
                return heal()
            f.update(
                ranks=[rank] if scope == "rank" else [r for x in machines for r in self.ranks(x)],
                begin=min(now(), max(since or now(), now() - 10**9)),
            )
            if (
                kind == "stop_and_replace"
            ):  # The old machine wakes up beside its successor, and runs for a while.
                f.update(hard=True, must=False), self.signal(pids, signal.SIGSTOP), time.sleep(
                    seconds
                )
                old = self.launchers[m]
                self.launch(m, dice, witness, self.ports[m] ^ 8), time.sleep(dice.uniform(0.05, 2))
                self.signal(pids, signal.SIGCONT)
                f["woken"], seconds = now(), 5
                heal = lambda: self.signal(
                    [p for p in self.processes(m) if started_by(p, old.pid)],
                    signal.SIGSTOP,
                    signal.SIGKILL,
                )
            elif kind.startswith("stop"):
                self.strike(pids[0], signal.SIGSTOP, rank, dice, f) if len(
                    pids
                ) == 1 else self.signal(pids, signal.SIGSTOP)
                heal = lambda: self.signal(set(pids) & set(hosted()), signal.SIGCONT)
            else:
                f.update(hard=True, dead=True)
                if kind == "kill_rank":
                    threading.Thread(target=self.note_the_end, args=(pids[0], f)).start()
                uncut = self.drop(both(outward)) if kind == "power_off" else lambda: None
                self.strike(pids[0], signal.SIGKILL, rank, dice, f) if len(
                    pids
                ) == 1 else self.signal(pids, signal.SIGSTOP, signal.SIGKILL)
                if scope in ("rank", "agent"):
                    seconds = 0
                else:
                    heal = lambda: self.reboot(m, dice, witness, uncut, f)
        elif kind in COMMANDS:
            f.update(ranks=[] if kind == "compute" else [rank], hard=True, dead=True, begin=now())
            process = self.board[self.word(rank, PROCESS)]
            self.board[self.word(rank, COMMAND)] = COMMANDS.index(kind) + 1
            gone = lambda: self.board[self.word(rank, PROCESS)] != process or not os.path.exists(
                f"/proc/{process}/ns/net"
            )
            if kind in LEAVES:
                left = lambda: self.board[self.word(rank, LEFT_AT)] > f["begin"] or gone()
                if not self.wait(left, 40):
                    self.notes.append(f"rank {rank} did not finish its {kind} in 40 s")
            elif kind == "exit":
                self.wait(gone, 40)
            if kind != "compute":
                self.board[self.word(rank, COMMAND)] = 0
            if kind == "leave_and_power_off":  # The rank has killed its agent already.
                f["applied"] = f["healing"] = f["healed"] = now()
                self.faults.append(f)
                return self.inject(
                    "power_off",
                    m,
                    other,
                    witness,
                    seconds,
                    0,
                    dice,
                    since=self.board[self.word(rank, LEFT_AT)] - 10**6,
                )
            if (
                kind == "leave"
            ):  # A rank that ends well is not restarted, except with its whole machine.
                heal = lambda: self.inject(
                    "kill_machine", m, other, witness, dice.random(), 0, dice
                )
            seconds = {"leave": dice.choice([0.1, 6]), "compute": 7.5}.get(kind, 1)
        else:
            f.update(
                links=arrows,
                must=kind not in ("cut_udp", "flap", "reset", "reset_storm", "loss", "damage"),
                begin=now(),
            )
            if kind == "reset":
                for _ in range(dice.choice([1, 3, 10])):
                    self.reset(m, other), time.sleep(dice.random() / 10)
                f["hard"], seconds = False, 0
            elif kind == "reset_storm":
                while now() < f["begin"] + seconds * 1e9:
                    self.board[STORM] = 1
                    self.reset(*dice.choice([(m, other), (other, m)])), time.sleep(dice.random() / 5)
                f["hard"], seconds, self.board[STORM] = False, 0, 0
            elif (
                kind == "hold_back"
            ):  # Packets are not lost but queued, and all arrive when it ends.
                ports = [f"-n {self.prefix}-hub qdisc %s dev port{m}-CARD root"] + [
                    f"-n {self.prefix}-{m} qdisc %s dev ethCARD root"
                ] * (not self.options.mbit)
                ports = dice.sample(ports, dice.randint(1, len(ports)))
                ports = [port.replace("CARD", str(card)) for port in ports for card in self.cards]
                for port in ports:
                    sh(f"tc {port % 'add'} tbf rate 80bit burst 1600 limit 200m")

                def heal():
                    for port in ports:
                        sh(f"tc {port % 'change'} tbf rate 100gbit burst 200m limit 200m")
                    time.sleep(0.3)
                    for port in ports:
                        sh(f"tc {port % 'delete'}")

            elif kind in DAMAGE:
                f["hard"] &= kind != "damage"
                heal = self.damage(kind, arrows, dice, f)
            elif kind == "link_down":
                heal = self.unplug(m, self.cards)
            elif (
                kind == "reject"
            ):  # A firewall that answers, so that a live machine looks like one without an agent.
                source = f"ip saddr {{ {', '.join(self.addresses(other))} }}"
                heal = self.filter(
                    m,
                    "inet",
                    "input",
                    f"{source} ip protocol tcp reject with tcp reset\n{source} ip protocol udp reject",
                )
            elif kind == "flap":  # Every cut is short enough to be harmless.
                f.update(
                    hard=False,
                    down=dice.uniform(*self.options.flap_down),
                    up=dice.uniform(*self.options.flap_up),
                )
                while now() < f["begin"] + seconds * 1e9:
                    heal = self.drop(arrows)
                    time.sleep(f["down"]), heal(), time.sleep(f["up"])
                heal, seconds = lambda: None, 0
            else:
                if kind == "loss":
                    f["percent"] = dice.choice([1, 5, 20, 50])
                heal = self.drop(
                    arrows,
                    {
                        "cut_tcp": "ip protocol tcp",
                        "cut_udp": "ip protocol udp",
                        "cut_large": "meta length > 1400",
                        "loss": f"numgen random mod 100 < {f.get('percent')}",
                    }.get(kind, ""),
                )
        f["applied"] = now()
        time.sleep(f.get("slow_restart", seconds))
        f["healing"] = now()
        heal()
        f["healed"] = now()
        if (
            kind not in ("flap", "reset", "reset_storm", "stutter", "damage", *SLOW, *SUSPENSION)
            and f["healed"] - f["begin"] > 2e9
        ):
            f["hard"] = True
        self.faults.append(f)
        if kind == "leave_and_be_killed":  # Peers may take it for a leave or for a death.
            self.faults.append(dict(f, kind="kill_leaver", must=False))

    def script(self, kind, m, other, witness, seconds, delay, dice):
        """The simple faults that make up a kind, each as (kind, machine, other, seconds, delay)."""
        if kind == "behind_slow_pages":  # Other faults strike there and at a peer meanwhile.
            return [(dice.choice(SLOW[:2]), m, other, seconds, delay)] + [
                (
                    dice.choice(QUICK),
                    *dice.choice([(m, other), (other, m), (other, m)]),
                    dice.choice([0.3, 3.8, 5.5]),
                    delay + dice.uniform(0.2, min(seconds, 2)),
                )
                for _ in range(dice.choice([1, 2]))
            ]
        if kind not in SCRIPTS:
            return [(kind, m, other, seconds, delay)]
        if (
            kind == "barrage"
        ):  # Quick faults all over the job, so that each meets the recovery from the last.
            quick = dice.sample(QUICK, dice.choice([2, 4, 10]))
            return [
                (
                    dice.choice(quick),
                    *dice.sample(self.machines, 2),
                    dice.choice([0.02, 0.3, 1, 3.8]),
                    delay + dice.uniform(0, 3),
                )
                for _ in range(dice.choice([6, 16]))
            ]
        if kind == "successor_behind_hold":  # The predecessor's stores arrive when its successor is known.
            end = dice.choice(["kill_rank", "kill_agent"] + ["leave_and_be_killed"] * 4)
            return [
                ("hold_back", m, other, dice.uniform(1.2, 2.6), delay),
                (end, m, other, 1, delay + dice.uniform(0.2, 0.6)),
            ]
        if kind == "death_amid_damage":
            return [
                ("damage", m, other, seconds, delay),
                (dice.choice(QUICK), m, other, dice.choice([0.3, 5.5]), delay + dice.uniform(0, seconds)),
            ]
        if kind == "mass_failure":  # Half of the machines, and the others must keep each other.
            fate = dice.choice(["stop_machine", "isolate", "power_off"])
            half = dice.sample([x for x in self.machines if x != witness], len(self.machines) // 2)
            return [(fate, x, witness, seconds, delay) for x in half]
        cut, third = dice.choice(["cut", "cut", "cut_one_way", "isolate", "cut_tcp"]), dice.choice(
            [x for x in self.machines if x not in (m, other)]
        )
        leave = dice.choice(LEAVES if kind == "leave_behind_cut" else LEAVES[1:3])
        if kind == "leave_behind_cut":
            return [
                (cut, m, other, seconds, delay),
                (leave, m, other, 1, delay + dice.uniform(0, min(seconds, 4.5))),
            ]
        if kind == "leave_with_second_fault":
            second = dice.choice(
                [
                    ("cut", m, third),
                    ("isolate", m, third),
                    ("stop_agent", m, third),
                    ("cut", other, third),
                ]
            )
            return [
                ("cut", m, other, 9, delay),
                (leave, m, other, 1, delay + dice.random() / 5),
                (*second, dice.choice([1.5, 7]), delay + dice.uniform(0.5, 3.4)),
            ]
        if kind == "death_behind_cut":
            death = dice.choice(["kill_rank", "stop_rank", "kill_agent", "stop_agent"])
            return [
                (cut, m, other, seconds, delay + dice.choice([0, dice.uniform(0, 3.4)])),
                (death, m, other, 7, delay + dice.choice([0, dice.uniform(0, 2)])),
            ]
        if other == witness:
            other = third  # The machine rejoins through the witness.
        return [
            ("kill_machine", m, other, 1, delay),
            ("cut", m, other, seconds, delay + dice.uniform(0.5, 1.2)),
        ]

    def undrained(self, since):
        """The ranks in which a thread has yet to see that no message waits for it."""
        o = self.options
        threads = dict(ranks=1 + ("probe" not in o.without), endpoints=3, threads=3).get(o.workload, 1)
        return [
            rank
            for rank in range(o.machines * self.per)
            if min(self.board[EMPTIED + 3 * rank :][:threads]) < since
        ]

    def drain(self, limit):
        """Lasts until 1.2 s after the last error, and until each rank has found its queues empty since then."""
        self.board[DRAIN], begin, empty_at = 1, now(), None
        while now() < limit:
            since = max(begin, self.board[LAST_ERROR])
            empty_at = None if self.undrained(since) else empty_at or now()
            if empty_at and now() > max(since + 1.2e9, empty_at + 0.3e9):
                break
            time.sleep(0.05)
        else:
            self.notes.append(f"a drain found no end at the ranks {self.undrained(begin)}")
        self.long_drains += not empty_at or empty_at > since + 1.2e9
        self.drains.append((begin, now()))
        self.note_lending(), self.note_engines(), self.note_rings()

    def note_rings(self):
        """Without threads, a rank maps about one ring to and one from each rank of its machine."""
        has_threads = self.options.workload == "threads" or self.options.threads
        for rank in range(len(self.machines) * self.per * has_threads):
            with contextlib.suppress(OSError):
                rings = {line.split()[4] for line in open(f"/proc/{self.process_of(rank)}/maps") if "orrery-pair" in line}
                self.seen["ranks seen with rings for single contexts"] += len(rings) > 2 * self.per + 2

    def note_engines(self):
        """Each engine listens at a port of its own."""
        for m in self.machines if self.options.engines else ():
            listing = sh(self.inside(m) + "ss -Hltn", capture_output=True).stdout
            self.seen["agents seen with several engines"] += f":{self.ports[m] + 1} " in listing

    def note_lending(self):
        """The seconds that each polling thread has run show that ranks have lent their cores."""
        for agent in itertools.chain(*map(self.agents, self.machines)):
            for path in glob.glob(f"/proc/{agent}/task/*/stat"):
                with contextlib.suppress(OSError):
                    if fields := open(path).read().partition("(orrery-poll)")[2].split():
                        self.polled[path] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def episode(self, dice, kinds):
        """Faults that overlap, and then calm until the errors stop and every message is taken. One machine is left alone."""
        if "mass_failure" in kinds:
            kinds = ["mass_failure"]
        if len(self.cards) > 1:
            self.frail_card = dice.choice([0, *self.cards])
        witness, first, threads = dice.choice(self.machines), len(self.faults), []
        victims = dice.sample([m for m in self.machines if m != witness], len(self.machines) - 1)
        self.board[STORM] = dice.random() < 0.7
        self.board[DRAIN] = (
            kinds[0] == "leave_with_second_fault"
        )  # No late receive may excuse that leave.
        time.sleep(dice.choice([0, 0.8]))  # For messages to pile up.
        for kind, m in zip(kinds, victims):
            seconds = dice.uniform(
                *dice.choice(
                    [self.options.lasting]
                    if self.options.lasting
                    else [(1, 1.9), (2, 5), (3.4, 4.3), (5.5, 8), (5.5, 8)]
                )
            )
            delay = 0.1 + dice.choice([0, dice.uniform(0, 4)]) * bool(threads)
            for kind, m, other, seconds, delay in self.script(
                kind,
                m,
                dice.choice([x for x in self.machines if x != m]),
                witness,
                seconds,
                delay,
                dice,
            ):
                threads.append(
                    threading.Thread(
                        target=self.inject,
                        args=(
                            kind,
                            m,
                            other,
                            witness,
                            seconds,
                            delay,
                            random.Random(dice.random()),
                        ),
                    )
                )
                threads[-1].start()
        time.sleep(0.25)
        self.board[STORM] = 0
        for thread in threads:
            thread.join()
        healed = now()
        while now() < max(healed + 1.2e9, self.board[LAST_ERROR] + 0.5e9) and now() < healed + 20e9:
            time.sleep(0.05)
        self.drain(healed + 20e9)
        for f in self.faults[first:]:
            f.update(episode=first, several=len(threads) > 1, calm=healed, settled=now())
        gone = [m for m, launcher in self.launchers.items() if launcher.poll() is not None]
        if gone or now() > healed + 20e9:
            self.notes.append(f"20 s after {kinds}, errors go on. Launchers gone: {gone}")

    def trouble_the_start(self, dice):
        """One fault within the job's first moments. A killed process is restarted, so the job must still come up."""
        m, kind = dice.choice(self.machines), dice.choice(
            "kill_starting_rank kill_starting_agent kill_starting_agent kill_machine power_off stop_machine cut isolate reset".split()
        )
        rank, other = dice.choice(self.ranks(m)), dice.choice([x for x in self.machines if x != m])
        if kind in ("kill_machine", "power_off"):
            self.wait(
                lambda: all(self.agents(x) for x in self.machines), 30
            )  # The meeting is over.
        elif kind == "stop_machine" or dice.random() < 0.6:
            self.wait(lambda: self.board[self.word(rank, STARTING)], 30)
        print("at the start:", kind, "of machine", m, flush=True)
        self.inject(
            kind,
            m,
            other,
            other,
            dice.choice([1.5, 6]),
            dice.choice([0, 0.005, 0.05]) * dice.random(),
            dice,
        )
        for f in self.faults:
            f.update(
                episode=0,
                several=False,
                must=False,
                at_start=True,
                calm=now(),
                settled=now() + 3 * 10**9,
            )

    def strike_for_good(self, dice):
        """A last fault, from which the job does not recover."""
        m, other = dice.sample(self.machines, 2)
        self.board[DRAIN], first = 0, len(self.faults)
        self.inject(dice.choice(self.options.last), m, other, other, 7, 0.5, dice)
        time.sleep(6)
        for f in self.faults[first:]:
            f.update(
                episode=first, several=False, last=True, calm=now(), settled=now() + 60 * 10**9
            )

    def find_agents(self):
        """For ranks that can't ask for theirs."""
        for m in self.machines:
            for rank, agent in itertools.product(self.ranks(m), self.agents(m)):
                self.board[self.word(rank, AGENT)] = agent

    def run(self):
        o, dice = self.options, random.Random(self.options.seed)
        threading.excepthook = lambda failure: self.notes.append(
            f"a fault could not be made or healed: {failure.exc_value!r}"
        )
        self.slots = o.machines * self.per - o.spares
        self.build_network()
        for m in self.machines:
            self.launch(m, dice)
        if o.at_start:
            self.trouble_the_start(dice)
        limit = now() + 60e9
        while not all(self.board[self.word(r, EXPOSURE)] for r in range(o.machines * self.per)):
            if now() > limit or any(
                launcher.poll() is not None for launcher in self.launchers.values()
            ):
                sys.exit(
                    f"the job did not start after {[(f['kind'], f['machine']) for f in self.faults]}: see {self.folder}"
                )
            time.sleep(0.1)
        if o.stolen:
            self.watch = CoreWatch(self, random.Random(~o.seed))
            self.watch.start()
        time.sleep(3)
        limit, deck = now() + o.seconds * 1e9, []
        while now() < limit and not self.notes:
            if o.workload in ("mpi", "team", "rerun"):
                self.find_agents()
            deck = deck or dice.sample(o.kinds, len(o.kinds))
            self.episode(
                dice,
                [deck.pop()]
                + dice.choices(o.kinds, k=dice.choice([1, 2]) * (dice.random() < o.several)),
            )
        if o.last:
            self.strike_for_good(dice)
        for m, card in itertools.product(self.machines, self.cards[1:]):
            (link,) = json.loads(sh(f"ip -n {self.prefix}-{m} -json -stats link show eth{card}", capture_output=True).stdout)
            self.seen["megabytes on further cards"] += link["stats64"]["rx"]["bytes"] >> 20
        self.board[QUIET_AT], self.board[END_AT] = now(), now() + 6 * 10**9
        for m, launcher in self.launchers.items():
            try:
                status = launcher.wait(30)
            except subprocess.TimeoutExpired:
                status = "none in 30 s"
            if status and (not o.last or status == "none in 30 s"):
                self.notes.append(f"machine {m} did not end well: status {status}")
            elif not self.wait(lambda: not self.processes(m), 3):
                self.notes.append(f"machine {m} has left processes behind")
            for line in open(f"{self.folder}/machine-{m}.log", errors="replace"):
                if re.search(
                    "SEGV|Segm|ABRT|Abort|SIGBUS|SIGFPE|SIGILL|signal (4|6|7|8|11)\\b|Sanitizer|runtime error|terminate",
                    line,
                ):
                    self.notes.append(f"a crash on machine {m}: {line.strip()}")

    def clean(self):
        if self.watch:
            self.watch.ended = True
            self.watch.join()
        for m in [*self.machines, "hub"]:
            with contextlib.suppress(OSError):
                self.signal(self.processes(m), signal.SIGSTOP, signal.SIGKILL)
                sh(f"ip netns delete {self.prefix}-{m}")
