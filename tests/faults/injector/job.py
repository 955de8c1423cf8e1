"""A job of the recording client, with each machine in a network namespace of its own."""

import os
import secrets
import signal
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

MEETING_PORT = 7000
FIRST_AGENT_PORT = 7100


def run(*command, text=None):
    return subprocess.run(command, input=text, text=True, check=True, capture_output=True).stdout


def send_signal(processes, number):
    for process in processes:
        try:
            os.kill(process, number)
        except ProcessLookupError:
            pass


def read_process_file(process, name):
    try:
        return Path(f"/proc/{process}/{name}").read_bytes()
    except OSError:
        return b""


def can_run(process):
    """Whether any thread of it is running, or in a sleep from which it would run on."""
    threads = Path(f"/proc/{process}/task")
    try:
        stats = [read_process_file(process, f"task/{each}/stat") for each in os.listdir(threads)]
    except OSError:
        return False
    return any(stat.rpartition(b") ")[2][:1] in (b"R", b"S") for stat in stats)


@dataclass
class Machine:
    index: int
    namespace: str
    # Its place on the bridge. A replacement has the same index, and a new socket.
    socket: int
    port: int = FIRST_AGENT_PORT
    launcher: subprocess.Popen = None
    # It has lost power, and nothing takes its place.
    gone: bool = False
    # Of its namespace.
    inode: int = None

    @property
    def host(self):
        return f"10.213.0.{self.socket + 1}"

    def inside(self, *command):
        # Unlike `ip netns exec`, this mounts nothing, and so takes a millisecond.
        return ["nsenter", f"--net=/run/netns/{self.namespace}", *command]

    def processes(self, *names):
        """Those in this namespace, and so started by this job, that have one of the names."""
        found = [int(word) for word in run("ip", "netns", "pids", self.namespace).split()]
        return [each for each in found if read_process_file(each, "comm").decode().strip() in names]

    def launchers(self):
        names = ["orrery", "orrery-job", "orrery-machine", "orrery-steward", "orrery-deputy"]
        return self.processes(*names)

    def agents(self):
        return self.processes("orrery-agent")

    def ranks(self):
        return self.processes("faults-client", "team_ranks", "galaxy", "restart_file_ra")

    def everything(self):
        return self.launchers() + self.agents() + self.ranks()


class Job:
    """Owns the namespaces, which reach nothing but each other, and every process in them."""

    def __init__(self, build, folder, machines, ranks_per_machine, cores):
        self.cores = cores
        self.build = build
        self.folder = folder
        self.ranks_per_machine = ranks_per_machine
        self.switch = f"orrery-faults-{os.getpid()}-{folder.parent.name}-{folder.name}"
        self.machines = [Machine(each, f"{self.switch}-{each}", each) for each in range(machines)]
        self.hosts = list(self.machines)
        self.lock = threading.Lock()
        self.pinned = False
        self.spare_cores = True
        self.client = []
        self.policy = "restart"
        # For each launcher, also one that rejoins.
        self.options = []
        self.shape = ["--machines", machines, "--ranks-per-machine", ranks_per_machine]
        self.environment = os.environ | {"ORRERY_SECRET": secrets.token_hex(16)}

    def start(self, client_options, settings, pinned, spare_cores):
        self.pinned = pinned
        self.spare_cores = spare_cores
        self.environment |= settings
        (self.folder / "faults.log").touch()
        self.make_network()
        self.client = self.command(client_options)
        self._launch_all()

    def _launch_all(self):
        meeting = f"{self.machines[0].host}:{MEETING_PORT}"
        for machine in self.machines:
            self._launch(machine, [*self.shape, "--meet", meeting])

    def command(self, client_options):
        return [self.build / "tests/faults-client", "--records", self.folder, *client_options]

    def rejoin(self, machine, through, wrong_clock):
        prefix = []
        if wrong_clock:
            # A machine that has just booted, and believes that it is last year.
            behind = str(-int(time.monotonic()) + 1)
            prefix = ["unshare", "--time", "--monotonic", behind, "--boottime", behind]
            prefix += ["env", f"LD_PRELOAD={self.build}/tests/libfaults-wrong-clock.so"]
        self._launch(machine, ["--rejoin", f"{through.host}:{through.port}"], prefix)

    def spare_for(self, machine):
        """Another host on the bridge, which can take the machine's place."""
        with self.lock:
            socket = len(self.hosts)
            spare = Machine(machine.index, f"{self.switch}-{socket}", socket)
            self.hosts.append(spare)
        self._connect([spare])
        return spare

    def process_of_rank(self, rank):
        wanted = f"ORRERY_RANK={rank}".encode()
        ranks = self.machines[rank // self.ranks_per_machine].ranks()
        return [each for each in ranks if wanted in read_process_file(each, "environ").split(b"\0")]

    def good_statuses(self):
        """docs/launcher.md gives the status 1 for a machine that is gone."""
        return (0, 1) if any(machine.gone for machine in self.machines) else (0,)

    def wait(self, deadline):
        """Returns what went wrong with the launchers, if anything."""
        troubles = []
        good = self.good_statuses()
        for machine in self.machines:
            try:
                status = machine.launcher.wait(max(0.0, deadline - time.time()))
            except subprocess.TimeoutExpired:
                status = "none: it didn't end"
            if status not in good and not machine.gone:
                troubles.append(f"{self.folder}: machine {machine.index} has the status {status}")
        return troubles

    def close(self):
        for machine in self.hosts:
            if Path("/run/netns", machine.namespace).exists():
                self.power_off(machine)
        for namespace in [self.switch] + [machine.namespace for machine in self.hosts]:
            subprocess.run(["ip", "netns", "delete", namespace], capture_output=True)

    def power_off(self, machine, processes=None):
        """Stops all first, so that none of them can react to the death of another."""
        processes = processes or machine.everything()
        folders = self._shared_folders(processes)
        send_signal(processes, signal.SIGSTOP)
        send_signal(processes, signal.SIGKILL)
        if machine.launcher:
            machine.launcher.kill()
            machine.launcher.wait()
        run("rm", "-rf", *folders)

    @staticmethod
    def _shared_folders(processes):
        """What a launcher that is killed outright leaves in /dev/shm, as its ranks know it."""
        values = (
            setting.partition(b"=")[2].decode(errors="replace")
            for each in processes
            for setting in read_process_file(each, "environ").split(b"\0")
        )
        paths = (Path(value) for value in values if value.startswith("/dev/shm/orrery-"))
        return {Path(*path.parts[:4]) for path in paths}

    def make_network(self):
        run("ip", "netns", "add", self.switch)
        run("ip", "-netns", self.switch, "link", "add", "bridge0", "up", "type", "bridge")
        self._connect(self.machines)

    def _connect(self, machines):
        run("ip", "-batch", "-", text="".join(f"netns add {each.namespace}\n" for each in machines))
        wiring = "".join(
            f"link add port{machine.socket} up master bridge0 type veth"
            f" peer name eth0 netns {machine.namespace}\n"
            for machine in machines
        )
        run("ip", "-netns", self.switch, "-batch", "-", text=wiring)
        for machine in machines:
            machine.inode = os.stat(f"/run/netns/{machine.namespace}").st_ino
            setup = f"link set lo up\naddress add {machine.host}/24 dev eth0\nlink set eth0 up\n"
            run("ip", "-netns", machine.namespace, "-batch", "-", text=setup)

    def cores_of(self, machine):
        share = len(self.cores) // len(self.machines) if self.pinned else 0
        if not self.spare_cores:
            share = min(share, self.ranks_per_machine)
        return ",".join(map(str, self.cores[machine.index * share:][:share] or self.cores))

    def _launch(self, machine, options, prefix=()):
        prefix = ["taskset", "--cpu-list", self.cores_of(machine), *prefix]
        if not self.pinned:
            options = [*options, "--bind", "none"]
        command = [*prefix, self.build / "bin/orrery", "run", *options, "--verbose"]
        command += ["--machine-index", machine.index, "--listen", f"{machine.host}:{machine.port}"]
        command += [*self.options, "--on-failure", self.policy, "--", *self.client]
        with open(self.folder / f"machine-{machine.index}.log", "a") as log:
            machine.launcher = subprocess.Popen(
                machine.inside(*map(str, command)),
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
