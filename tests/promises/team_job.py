"""The faults that only a team meets: slow machines, and the end of a whole job that has a checkpoint folder."""
import glob
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time

from cores import stolen
from job import CHANGING, Job, LIVES, SLOT, now, sh

SLOW_MACHINES = ["slow_machine", "slow_machine_is_lost", "stand_in_is_lost"]
BAD_FILES = ["torn_file", "damaged_file", "missing_file", "old_file"]
JOB_ENDS = ["kill_job", "end_job", "power_cut", "kill_resuming_job", *BAD_FILES]


class TeamJob(Job):
    def __init__(self, options, folder):
        super().__init__(options, folder)
        self.checkpoints, self.image = f"{folder}/disk/checkpoints", None
        if options.disk:
            self.image = tempfile.mkstemp(prefix="promises-disk-", dir="/dev/shm")[1]
            sh(f"mkdir {folder}/disk && truncate -s 64M {self.image} && mkfs.ext4 -q -F {self.image}")
            self.mount()
            options.launcher += f" --checkpoint-folder {self.checkpoints}"

    def mount(self):
        """The file system commits nothing for ten minutes, unless it is told to."""
        sh(f"mount -o loop,commit=600,noauto_da_alloc {self.image} {self.folder}/disk")

    def cut_the_power(self):
        """A copy of the device has only what the file system had written to it."""
        sh(f"cp {self.image} {self.image}.copy && umount --lazy {self.folder}/disk && mv {self.image}.copy {self.image}")
        self.mount()

    def clean(self):
        super().clean()
        if self.image:
            subprocess.run(["umount", "--lazy", f"{self.folder}/disk"])
            os.remove(self.image)

    def inject(self, kind, m, other, witness, seconds, delay, dice, since=None):
        if kind not in SLOW_MACHINES + JOB_ENDS:
            return super().inject(kind, m, other, witness, seconds, delay, dice, since)
        time.sleep(delay + dice.random() / 5)
        f = dict(kind=kind, machine=m, ranks=[], links=[], hard=False, must=False, dead=False, begin=now())
        (self.slow_down if kind in SLOW_MACHINES else self.start_another_job)(f, dice)
        f["healed"] = now()
        self.faults.append(f)

    def works(self, m):
        return any(self.board[self.word(rank, SLOT)] for rank in self.ranks(m))

    def slow_down(self, f, dice):
        """Until the team asks for a save, or the machine has no slot any more."""
        m = f["machine"] = dice.choice([m for m in self.machines if self.works(m)])
        idle = [x for x in self.machines if not self.works(x)]
        with stolen(self.cores(m), 60, self.options):
            f["applied"] = now()
            f["noticed"] = self.wait(lambda: self.board[CHANGING] > f["begin"] or not self.works(m), 30)
            if f["kind"] != "slow_machine":
                victim = dice.choice(idle) if f["kind"] == "stand_in_is_lost" else m
                witness = dice.choice([x for x in self.machines if x != victim])
                fate = dice.choice("kill_rank kill_rank kill_agent kill_machine kill_machine stop_machine isolate".split())
                self.inject(fate, victim, witness, witness, dice.choice([1, 6]), dice.uniform(0, 0.08), dice)
            time.sleep(1)
        f["healing"] = now()

    def end_the_job(self, gently):
        if gently:
            for m in self.machines:
                self.signal(self.agents(m, ("orrery",)), signal.SIGTERM)
            if not self.wait(lambda: all(x.poll() is not None for x in self.launchers.values()), 20):
                self.notes.append("the job did not end within 20 s of SIGTERM")
        while pids := [pid for m in self.machines for pid in self.processes(m)]:
            self.signal(pids, signal.SIGSTOP, signal.SIGKILL)
        for launcher in self.launchers.values():
            launcher.wait()

    def start_the_job(self, dice):
        """It may have a slot less than the first."""
        self.number, self.slots = self.number + 1, len(self.machines) * self.per - self.options.spares - dice.randrange(2)
        self.secret = os.urandom(16).hex()
        for m in self.machines:
            self.launch(m, dice)

    def start_another_job(self, f, dice):
        f.update(ranks=list(range(len(self.machines) * self.per)), hard=True, dead=True, job=self.number)
        self.end_the_job(gently=f["kind"] == "end_job")
        f["applied"] = now()
        if f["kind"] == "power_cut" or dice.random() < 0.3:
            self.cut_the_power()
        if f["kind"] in BAD_FILES:
            self.spoil(f, dice)
        if f["kind"] == "kill_resuming_job":
            lives = self.board[LIVES]
            self.start_the_job(dice), self.wait(lambda: self.board[LIVES] > lives, 10), time.sleep(dice.uniform(0, 0.3))
            self.end_the_job(gently=False), self.cut_the_power()
        printed = {m: os.path.getsize(f"{self.folder}/machine-{m}.log") for m in self.machines}
        f["healing"] = now()
        self.start_the_job(dice)
        self.wait(lambda: not self.undrained(f["healing"]), 15)
        if "file" in f:
            texts = [open(f"{self.folder}/machine-{m}.log", "rb").read()[at:] for m, at in printed.items()]
            f["named"] = any(f["file"].encode() in text for text in texts)

    def spoil(self, f, dice):
        """One file of the newest checkpoint, if there is one before it."""
        found = []
        for path in glob.glob(f"{self.checkpoints}/orrery-*-step-*"):
            if numbers := re.search(r"-(\d+)-(\d+)-step-(\d+)$", path):
                found.append((tuple(map(int, numbers.groups())), path))
        if len(found) < 2:
            f["kind"] = "kill_job"
            return
        (before, older), (_, newest) = sorted(found)[-2:]
        name = dice.choice(sorted(set(os.listdir(older)) & set(os.listdir(newest))))
        path, size = f"{newest}/{name}", os.path.getsize(f"{newest}/{name}")
        f.update(file=f"{os.path.basename(newest)}/{name}", step_before=before[2])
        if f["kind"] == "torn_file":
            os.truncate(path, dice.choice([0, dice.randrange(128), dice.randrange(size), size - 1]))
        elif f["kind"] == "missing_file":
            os.remove(path)
        elif f["kind"] == "old_file":
            shutil.copyfile(f"{older}/{name}", path)
        else:
            with open(path, "r+b") as file:
                at = dice.randrange(dice.choice([128, size]))
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << dice.randrange(8)]), at)
