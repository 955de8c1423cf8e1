"""What the checker must know of the host to judge promise 5: its raw speeds, and its stalls."""

import os
import subprocess
from contextlib import contextmanager
from pathlib import Path

from job import Job, run

# From docs/profiles.md: the seconds that a profile adds each way, and its bits a second.
PROFILES = {
    "native": (0, float("inf")),
    "infiniband-100": (0.6e-6, 100e9),
    "ethernet-25": (1.15e-6, 25e9),
    "ethernet-10": (25e-6, 10e9),
    "ethernet-1": (25e-6, 1e9),
    "long-haul": (5e-3, 10e9),
}


def stolen_seconds(cores):
    """For how long in all the hypervisor has kept those cores waiting."""
    names = {f"cpu{core}" for core in cores}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(row[8]) for row in rows if row[0] in names) / os.sysconf("SC_CLK_TCK")


class Host:
    """Measures raw TCP between two namespaces when it is made, so make it before any job starts."""

    def __init__(self, build, records, cores):
        self.probe = build / "tests/faults-probe"
        self.stall_log = records / "stalls.log"
        self.cores = cores
        self.stolen_before = stolen_seconds(cores)
        pair = Job(build, records / "probe", 2, 1, cores)
        try:
            pair.make_network()
            spaces = [f"/run/netns/{machine.namespace}" for machine in pair.machines]
            figures = run(self.probe, "link", *spaces, pair.machines[1].host)
        finally:
            pair.close()
        self.tcp_rate, self.copy_rate, self.round_trip = map(float, figures.split())

    def __str__(self):
        return (
            f"Raw TCP moves {self.tcp_rate / 1e9:.2f} GB/s with a round trip of"
            f" {self.round_trip * 1e6:.0f} us, and a raw copy {self.copy_rate / 1e9:.2f} GB/s."
        )

    @contextmanager
    def watching_for_stalls(self):
        with open(self.stall_log, "w") as log:
            command = [self.probe, "stalls"]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log):
                yield

    def describe(self, job, network):
        """Writes the job's `host.log`, with the stalls so far of its cores, and its holds."""
        one_way, bits = PROFILES[network]
        lines = [
            f"network-rate {min(self.tcp_rate, bits / 8):.0f}",
            f"copy-rate {self.copy_rate:.0f}",
            f"round-trip {self.round_trip + 2 * one_way:.6f}",
            f"stolen {stolen_seconds(self.cores) - self.stolen_before:.2f}",
        ]
        # A host that has been replaced is left out, lest a zombie's holds excuse its successor.
        machines = {str(machine.inode): machine.index for machine in job.machines}
        # The last piece is empty, or a line that is still being written.
        for line in self.stall_log.read_text().split("\n")[:-1]:
            what, where, rest = line.split(" ", 2)
            if what == "stall" and int(where) in job.cores:
                lines.append(line)
            elif what == "agent" and where in machines:
                lines.append(f"held-agent {machines[where]} {rest}")
            elif what == "rank" and where in machines:
                lines.append(f"held-rank {rest}")
        (job.folder / "host.log").write_text("\n".join(lines) + "\n")
