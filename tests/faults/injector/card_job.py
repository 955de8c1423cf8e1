"""Jobs under `--network verbs`, with a Soft-RoCE card for each machine. They change the routes of
the host, and so are only for the guest of tests/verbs."""

import os
import socket
import subprocess
from dataclasses import dataclass

import faults as f
from job import Job, Machine, read_process_file, run
from plan import LASTING, Plan, fault


class CardPlan(Plan):
    pass


@dataclass
class CardMachine(Machine):
    """Soft-RoCE works only in the first namespace, so a variable marks each machine's processes."""

    def inside(self, *command):
        return ["env", f"CARD_MACHINE={self.namespace}", *command]

    def processes(self, *names):
        mark = f"CARD_MACHINE={self.namespace}".encode()
        return [
            int(each)
            for each in filter(str.isdigit, os.listdir("/proc"))
            if read_process_file(each, "comm").decode().strip() in names
            and mark in read_process_file(each, "environ").split(b"\0")
        ]


class CardJob(Job):
    def __init__(self, *arguments):
        if socket.gethostname() != "orrery-guest":
            raise OSError("this plan is for `make verbs`")
        super().__init__(*arguments)
        self.machines = [CardMachine(each.index, each.namespace, each.socket) for each in self.machines]
        self.hosts = list(self.machines)
        self.environment |= {"ORRERY_NETWORK": "verbs"}

    def _connect(self, machines):
        """What one of these addresses sends to another must cross the bridge, and not loopback."""
        wiring = ["rule add pref 100 lookup local", "rule delete pref 0"]
        ports = []
        for each in machines:
            name, table = f"card{each.socket}", 10 + each.socket
            wiring += [
                f"link add {name} mtu 4200 up type veth peer name port{each.socket} mtu 4200 netns {self.switch}",
                f"address add {each.host}/24 dev {name}",
                f"route add default dev {name} table {table}",
            ]
            wiring += [
                f"rule add pref 10 iif lo from {each.host} to {other.host} lookup {table}"
                for other in machines
                if other is not each
            ]
            ports.append(f"link set port{each.socket} up master bridge0")
        run("sysctl", "net.ipv4.conf.all.accept_local=1", "net.ipv4.conf.all.arp_ignore=1")
        run("ip", "-batch", "-", text="\n".join(wiring) + "\n")
        run("ip", "-netns", self.switch, "-batch", "-", text="\n".join(ports) + "\n")
        for each in machines:
            run("rdma", "link", "add", f"rxe{each.socket}", "type", "rxe", "netdev", f"card{each.socket}")

    def close(self):
        undoing = ["rule add pref 0 lookup local", "rule flush pref 10", "rule delete pref 100"]
        for machine in self.hosts:
            self.power_off(machine)
            undoing.append(f"link delete card{machine.socket}")
        subprocess.run(["ip", "-force", "-batch", "-"], input="\n".join(undoing) + "\n", text=True)
        super().close()


class CutCards(f.Filter):
    """The sockets still get through, so only the queue pairs break. That is no cut to the
    checker, which would forbid small messages to succeed, and it must cause no error."""

    what = "loss"
    condition = "udp dport 4791"


def cards(_random):
    """Each job needs the guest's cards to itself."""
    light = ["--pace", 0.5, "--block-bytes", 1 << 20]
    processes = [
        [fault(f.StopAgent, 2, [1])],
        [fault(f.KillRank, 0, [3])],
        [fault(f.StopRank, LASTING, [0])],
        [fault(f.KillAgent, 0, [1])],
        [fault(f.StopAgent, LASTING, [0])],
        [fault(f.StopAgent, 1, [1]), fault(f.KillRank, 0, [0], delay=0.5)],
        [fault(f.KillMachine, 1, [1], through=0)],
    ]
    network = [
        [fault(CutCards, 2, [1])],
        [fault(f.Cut, 2, [0])],
        [fault(f.LightLoss, 2, [1])],
        [fault(f.CutOutbound, LASTING, [1])],
        [fault(f.Cut, 1, [1]), fault(f.KillAgent, 0, [0], delay=0.5)],
        [fault(f.Cut, LASTING, [0])],
    ]
    return [
        CardPlan("processes", processes, 2, 2, light, alone=True),
        CardPlan("network", network, 2, 2, light, alone=True),
    ]
