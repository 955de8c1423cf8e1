"""Real jobs with --checkpoint-folder. Their ranks check every cell that they restore."""

import os
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import power_cuts

BUILD = Path(os.environ["BUILD"])
SAMPLE = Path(__file__).parent / "format-1"
RECOVER = ["--on-failure", "recover"]
# With copies in memory, and with the disk in their place.
PLANS = ["copies=3", "copies=0"]


class Job:
    def __init__(self, test, *arguments, ranks=3, options=(), fault="", **more):
        self.folder = more.get("folder", test.folder)
        self.log = Path(tempfile.mkstemp(dir=test.scratch)[1])
        program = more.get("program", [BUILD / "tests/disk_ranks"])
        command = [*more.get("wrapper", []), BUILD / "bin/orrery", "run", "--bind", "none"]
        command += ["--machines", str(ranks), "--checkpoint-folder", self.folder, *options]
        command += ["--", *program, f"until={self.log}.end", *arguments]
        variables = {"DISK_FAULT": fault, "DISK_MENDED": f"{self.log}.mended"}
        variables["DISK_RECORD"] = more.get("record", "")
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, env=os.environ | variables
            )
        test.addCleanup(self.process.wait)
        test.addCleanup(self.process.terminate)
        test.addCleanup(self.mend)

    @property
    def text(self):
        return self.log.read_text()

    def numbers(self, pattern):
        return [int(number) for number in re.findall(pattern + r"\D", self.text)]

    @property
    def starts(self):
        return self.numbers(r"starts from step (\d+)")

    @property
    def on_disk(self):
        return max(self.numbers(r"step (\d+) is on disk"), default=0)

    @property
    def confirmed(self):
        return max(self.numbers(r"has confirmed step (\d+)"), default=0)

    @property
    def victim(self):
        self.until(lambda: self.numbers(r"strikes process (\d+)"))
        return self.numbers(r"strikes process (\d+)")[0]

    def until(self, condition):
        deadline = time.monotonic() + 60
        while not condition():
            has_ended = self.process.poll() is not None
            assert condition() or not (has_ended or time.monotonic() > deadline), self.text[-3000:]
            time.sleep(0.01)
        return self

    def goes_on(self):
        """Waits for a further step on disk."""
        step = max(self.on_disk, self.confirmed)
        return self.until(lambda: self.on_disk > step)

    def mend(self):
        Path(f"{self.log}.mended").touch()

    def ends(self, status=0):
        assert self.process.wait(timeout=60) == status, self.text[-3000:]
        assert "WRONG" not in self.text, self.text[-3000:]
        return self

    def finish(self):
        Path(f"{self.log}.end").touch()
        return self.ends()


class FolderTest(unittest.TestCase):
    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        self.renew()

    def renew(self):
        self.folder = Path(tempfile.mkdtemp(dir=self.scratch)) / "folder"

    def each(self, values):
        for value in values:
            self.renew()
            yield value

    def resume(self, *arguments, **options):
        """A job that takes five steps."""
        return Job(self, "last=0", *arguments, **options).ends()

    def checkpoint(self, step):
        (path,) = self.folder.glob(f"*-step-{step}")
        return path

    def fill(self, *arguments):
        """Leaves the steps 10 and 15."""
        Job(self, "last=15", "copies=0", *arguments).ends()

    def refused(self, words, *arguments, **options):
        before = sorted(self.folder.glob("*-step-*/*"))
        job = Job(self, "last=0", *arguments, **options).ends(1)
        self.assertRegex(job.text, words)
        self.assertEqual(job.starts, [])
        self.assertEqual(sorted(self.folder.glob("*-step-*/*")), before)
        return job


class Resuming(FolderTest):
    def test_on_any_number_of_ranks_and_with_either_plan(self):
        last = 0
        for ranks, plan in zip([3, 7, 2, 1, 4], [*PLANS, *PLANS, PLANS[1]], strict=True):
            job = Job(self, f"last={last + 20}", plan, ranks=ranks).ends()
            self.assertEqual(job.starts, [last] * ranks)
            self.assertEqual(f"resuming from step {last}," in job.text, last > 0)
            last += 20
        self.assertEqual(len(list(self.folder.glob("*-step-*"))), 2)

    def test_the_sample_of_format_1(self):
        shutil.copytree(SAMPLE, self.folder)
        self.assertEqual(self.resume("cells=10").starts, [15] * 3)

    def test_the_files_are_as_the_manual_says(self):
        self.fill("cells=10")
        path = self.checkpoint(15)
        data = (path / "shard-1").read_bytes()
        magic, version, series, claim, generation, step, _, count, *rest = struct.unpack(
            "<8s7Q32s3Q2I", data[:128]
        )
        self.assertEqual((magic, version, count), (b"ORRERYCP", 1, 3))
        self.assertEqual(path.name, f"orrery-{series:08x}-{claim}-{generation}-step-{step}")
        program = b"disk_ranks".ljust(32, b"\0")
        self.assertEqual(rest, [program, 1, 24, 0, crc32c(data[128:]), crc32c(data[:124])])

    def test_in_c(self):
        job = Job(self, program=[BUILD / "tests/team_ranks_in_c"]).ends()
        self.assertEqual(job.on_disk, 30)
        job = Job(self, program=[BUILD / "tests/team_ranks_in_c"]).ends()
        self.assertIn("counted to 30 from 30", job.text)

    def test_a_loss_before_the_first_save_goes_back_to_the_folder(self):
        for plan in self.each(PLANS):
            self.fill()
            job = Job(self, plan, "die_when_restored=0", options=RECOVER).goes_on().finish()
            self.assertEqual(job.starts[0], 15)
            self.assertIn("went back to step 15 ", job.text)

    def test_the_disk_in_place_of_copies_needs_a_budget_of_one_state(self):
        self.fill("cells=30000", "budget=80000")
        job = Job(self, "cells=30000", "budget=80000", "copies=3").ends(1)
        self.assertIn("needs a checkpoint_bytes of 560000", job.text)

    def test_such_a_state_may_be_larger_than_the_allocators_limit(self):
        program = ["env", "ORRERY_ALLOCATOR_BYTES=1M", BUILD / "tests/disk_ranks"]
        # One file ends with a whole write of 8 MB, and the other just after that.
        for step in (0, 5):
            job = self.resume("copies=0", "cells=4194273", ranks=2, program=program)
            self.assertEqual(job.starts, [step] * 2)

    def test_ranks_that_save_different_steps_confirm_none(self):
        job = Job(self, "copies=0", "mislabel=1").ends(1)
        self.assertIn("the ranks gave different steps to one save", job.text)
        self.assertEqual(list(self.folder.glob("*-step-*")), [])


def crc32c(data):
    total = 0xFFFFFFFF
    for byte in data:
        total ^= byte
        for _ in range(8):
            total = total >> 1 ^ 0x82F63B78 * (total & 1)
    return total ^ 0xFFFFFFFF


def flip(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


class BadFolders(FolderTest):
    def test_a_bad_file_gives_the_checkpoint_before_and_then_an_error(self):
        def from_twin(path):
            """It differs only in the job that wrote it."""
            data = bytearray(path.read_bytes())
            data[48] ^= 1
            data[124:128] = struct.pack("<I", crc32c(data[:124]))
            path.write_bytes(data)

        harms = [
            ("checksum is wrong", lambda path: flip(path, -1)),
            ("damaged header", lambda path: flip(path, 8)),
            ("cut short", lambda path: os.truncate(path, 1000)),
            ("cut short", lambda path: os.truncate(path, 0)),
            ("No such file", Path.unlink),
            ("no checkpoint file", lambda path: path.write_text("stars" * 100)),
            ("foreign file", lambda path: shutil.copy(path.with_name("shard-1"), path)),
            ("foreign file", from_twin),
        ]
        for index, (words, harm) in self.each(enumerate(harms)):
            shard = f"shard-{2 * (index % 2)}"
            self.fill()
            harm(self.checkpoint(15) / shard)
            copy = shutil.copytree(self.folder, self.folder.with_name("copy"))
            job = self.resume(folder=copy, ranks=2)
            self.assertEqual(job.starts, [10, 10])
            self.assertRegex(job.text, f"passing over the checkpoint of step 15: .*{shard}.*{words}")
            harm(self.checkpoint(10) / shard)
            self.refused(f"has no good checkpoint.*{words}")

    def test_a_fresh_start_in_a_used_folder_is_told(self):
        self.fill()
        for step in (10, 15):
            shutil.rmtree(self.checkpoint(step))
        self.assertIn("starting afresh", self.resume().text)

    def test_a_running_job_never_goes_back_past_a_confirmed_step(self):
        job = Job(self, "copies=0", options=RECOVER, fault="0 mkdir step-20. hang")
        victim = job.victim
        job.until(lambda: job.confirmed == 15)
        flip(self.checkpoint(15) / "shard-1", -1)
        os.kill(victim, signal.SIGKILL)
        self.assertIn("has lost the confirmed step 15", job.ends(1).text)
        self.assertEqual(job.starts, [0] * 3)

    def test_a_job_outlasts_a_purge(self):
        job = Job(self).goes_on()
        next(self.folder.glob("*-job-*")).unlink()
        job.goes_on().goes_on()
        self.folder.rename(self.scratch / "purged")
        self.assertIn("have vanished", job.goes_on().goes_on().finish().text)
        self.assertEqual(self.resume().starts[0], job.numbers(r"confirmed step (\d+)")[-1] + 5)

    def test_a_spare_without_the_shared_folder_makes_none_of_its_own(self):
        script = '[ $ORRERY_RANK = 0 ] || ORRERY_TEAM_FOLDER=$ORRERY_TEAM_FOLDER.local; exec "$@"'
        program = ["sh", "-c", script, "sh", BUILD / "tests/disk_ranks"]
        options = [*RECOVER, "--spare-machines", "2", "--restarts-per-minute", "0"]
        job = Job(self, program=program, options=options, fault="0 mkdir step- hang")
        os.kill(job.victim, signal.SIGKILL)
        job.until(lambda: "is not on disk" in job.text).finish()
        self.assertEqual(job.on_disk, 0)
        self.assertFalse(Path(f"{self.folder}.local").exists())

    def test_machines_that_differ_in_the_option(self):
        script = '[ $ORRERY_RANK = 0 ] && ORRERY_TEAM_FOLDER=; exec "$@"'
        program = ["sh", "-c", script, "sh", BUILD / "tests/disk_ranks"]
        job = Job(self, program=program, options=RECOVER).ends(1)
        self.assertIn("differ in --checkpoint-folder", job.text)

    def test_spares_hear_of_an_unusable_folder(self):
        self.folder.touch()
        options = [*RECOVER, "--spare-machines", "3"]
        job = self.refused("Not a directory", "patience=600", ranks=5, options=options)
        self.assertEqual(job.text.count("ends: "), 5)

    def test_a_later_format_is_left_alone(self):
        self.fill()
        path = self.checkpoint(15) / "shard-0"
        header = b"ORRERYCP" + struct.pack("<Q", 2) + bytes(108)
        path.write_bytes(header + struct.pack("<I", crc32c(header)))
        self.refused("is in format 2")

    def test_another_programs_checkpoint(self):
        self.fill()
        self.refused("saved by a program named 'disk_ranks'", program=[BUILD / "tests/team_ranks"])

    def test_two_computations_in_one_folder(self):
        self.fill()
        shutil.copytree(SAMPLE, self.folder, dirs_exist_ok=True)
        self.refused("mixes two computations")

    def test_machines_that_do_not_share_the_folder(self):
        script = 'ORRERY_TEAM_FOLDER=$ORRERY_TEAM_FOLDER$ORRERY_RANK exec "$@"'
        program = ["sh", "-c", script, "sh", BUILD / "tests/disk_ranks"]
        self.refused("all machines must share it", program=program)

    def test_files_of_others_stay(self):
        self.fill()
        old = self.checkpoint(10)
        kept = [self.folder / "shard-0", shutil.copytree(old, f"{old}.bak") + "/shard-0"]
        for path in (kept[0], old / "shard-0.notes"):
            path.write_text("mine")
        elsewhere = self.checkpoint(15).rename(self.scratch / "elsewhere")
        old.with_name(old.name.replace("step-10", "step-15")).symlink_to(elsewhere)
        self.assertEqual(Job(self, "last=40", "copies=0").ends().starts[0], 15)
        for path in [*kept, elsewhere / "shard-0", f"{old}.partial/shard-0.notes"]:
            self.assertTrue(Path(path).exists(), path)

    def test_a_second_job_is_refused(self):
        first = Job(self).goes_on()
        second = Job(self).ends(1)
        self.assertIn("is in use by another job", second.text)
        self.assertEqual(second.starts, [])
        self.assertNotIn("orrery:", first.goes_on().finish().text)


class BadDisks(FolderTest):
    def test_a_hung_disk_holds_up_no_step(self):
        job = Job(self, "patience=2", fault="1 fsync shard- hang")
        job.until(lambda: job.confirmed > 100 and "has been on its way" in job.text)
        self.assertEqual(job.on_disk, 0)
        job.mend()
        self.assertEqual(job.goes_on().finish().starts, [0] * 3)

    def test_a_hung_disk_lets_the_job_end(self):
        for plan in self.each(PLANS):
            job = Job(self, "patience=2", "last=5", plan, fault="0 mkdir step- hang").ends()
            self.assertIn("step 5 has not reached", job.text)

    def test_a_disk_that_hangs_at_the_start_is_told(self):
        job = Job(self, "patience=2", fault="0 fsync folder$ hang")
        job.until(lambda: "has been on its way" in job.text).mend()
        job.goes_on().finish()

    def test_with_no_copies_a_last_save_that_fails_finishes_nothing(self):
        job = Job(self, "copies=0", "last=10", fault="1 fsync step-10. fail").ends(1)
        self.assertIn("step 10 is not on disk", job.text)

    def test_with_no_copies_only_the_disk_confirms(self):
        job = Job(self, "copies=0", fault="0 rename step-15. hang")
        self.assertTrue(job.victim)
        job.until(lambda: job.confirmed == 10)
        time.sleep(0.5)
        self.assertEqual((job.confirmed, job.on_disk), (10, 10))
        job.mend()
        job.goes_on().finish()

    def test_errors_of_each_call_are_told_and_pass(self):
        faults = ["0 mkdir step-", "1 open shard-", "2 pwrite shard-", "1 fsync shard-"]
        for fault in self.each([*faults, "0 fsync partial$", "0 rename partial"]):
            job = Job(self, fault=f"{fault} fail")
            job.until(lambda job=job: re.search("is not on disk.*Input/output error", job.text))
            self.assertEqual((job.on_disk, list(self.folder.glob("*-step-*[0-9]"))), (0, []))
            job.mend()
            self.assertIn("reach the disk again", job.finish().text)

    def on_small_disk(self, checkpoints, plan, first="true"):
        """Each checkpoint takes 300 pages."""
        script = f'mount -t tmpfs -o size={int(checkpoints * 1200)}k none "$0" && {first} && "$@"'
        script += '; status=$?; cp -r "$0/folder" "$0.copy"; exit $status'
        wrapper = ["unshare", "-rm", "sh", "-c", script, self.folder.parent]
        if subprocess.run([*wrapper[:2], "true"], check=False).returncode != 0:
            self.skipTest("this user may not mount a file system")
        job = Job(self, "cells=153000", "last=40", plan, wrapper=wrapper)
        self.folder = Path(f"{self.folder.parent}.copy")
        return job

    def test_room_for_two_checkpoints_is_enough(self):
        for plan in self.each(PLANS):
            self.assertNotIn("orrery:", self.on_small_disk(2.5, plan).ends().text)
            self.assertEqual(self.resume("cells=153000").starts[0], 40)

    def test_a_damaged_checkpoint_makes_way(self):
        self.fill("cells=153000")
        flip(self.checkpoint(15) / "shard-1", -1)
        first = f'cp -r {self.folder} "$0"'
        self.renew()
        self.assertNotIn("not on disk", self.on_small_disk(2.5, "copies=0", first).ends().text)

    def test_a_full_disk_keeps_the_last_good_one(self):
        for plan in self.each(PLANS):
            job = self.on_small_disk(1.5, plan).ends(1 if plan == "copies=0" else 0)
            self.assertRegex(job.text, "is not on disk.*No space left")
            self.assertEqual(self.resume("cells=153000").starts[0], job.on_disk)
            self.assertGreater(job.on_disk, 0)


class Signals(FolderTest):
    def terminate(self, *arguments, everybody=False):
        """The disk is several checkpoints behind."""
        options = [*RECOVER, "--spare-machines", "2", "--grace", "100"]
        job = Job(self, *arguments, ranks=4, options=options, fault="1 fsync shard- slow").goes_on()
        confirmed = job.confirmed
        for process in job.numbers(r"in process (\d+)") if everybody else []:
            os.kill(process, signal.SIGTERM)
        job.process.terminate()
        self.assertNotIn("went back", job.ends(143).text)
        self.assertGreaterEqual(self.resume().starts[0], confirmed)

    def test_sigterm_writes_the_newest_checkpoint(self):
        for plan in self.each(PLANS):
            self.terminate(plan)

    def test_when_it_goes_to_every_rank_too(self):
        self.terminate(everybody=True)

    def test_before_the_programs_own_handler(self):
        self.terminate("handle_term=1")

    def test_a_save_after_the_programs_handler_is_written_too(self):
        options = ["--grace", "100"]
        job = Job(self, "save_at_term=1", ranks=1, options=options, fault="0 fsync shard- slow")
        job.goes_on().process.terminate()
        self.assertEqual(job.ends(143).numbers(r"after saving step (\d+)"), self.resume(ranks=1).starts)

    def test_a_job_that_can_write_no_more_does_not_wait_for_the_grace(self):
        job = Job(self, options=["--grace", "100"], fault="1 fsync shard- hang")
        job.until(lambda: job.confirmed > 0)
        os.kill(job.victim, signal.SIGKILL)
        self.assertIn("has not reached", job.ends(137).text)

    def test_with_no_signal_a_dropped_generation_does_not_wait_for_the_grace(self):
        job = Job(self, "give_up=1", options=["--grace", "100"], fault="0 mkdir step- hang")
        job.until(lambda: "generation 2 starts" in job.text).mend()
        job.goes_on().finish()

    def test_a_hung_disk_puts_it_off_only_for_the_grace(self):
        options = [*RECOVER, "--grace", "0.5"]
        job = Job(self, options=options, fault="1 fsync shard- hang")
        os.kill(job.victim, signal.SIGTERM)
        job.until(lambda: "SIGTERM" in job.text).goes_on().finish()


# Where a writer may be, at the third checkpoint.
STAGES = [
    "0 mkdir step-15.",
    "1 open step-15.",
    "2 pwrite step-15.",
    "1 fsync step-15.",
    "0 fsync step-15.partial$",
    "0 rename step-15.",
    "0 rename step-5$",
    "0 unlink shard-1",
    "0 rmdir step-",
]


class Kills(FolderTest):
    def check(self, job):
        """No generation has started before a step that an earlier one had reported."""
        least = 0
        for words, step in re.findall(r"(starts from|has confirmed) step (\d+)\D", job.text):
            if words == "starts from":
                self.assertGreaterEqual(int(step), least, job.text)
            least = max(least, int(step))
        self.assertEqual(self.resume().starts[0], job.confirmed + 5)

    def test_a_writer_is_killed_at_each_stage(self):
        for stage in self.each(["0 open -job-", "0 fsync folder$", *STAGES]):
            job = Job(self, "copies=0", "last=35", options=RECOVER, fault=f"{stage} kill").ends()
            self.assertIn("was killed by SIGKILL", job.text)
            self.check(job)

    def test_a_smaller_generation_writes_what_the_last_could_not(self):
        options = [*RECOVER, "--restarts-per-minute", "0"]
        job = Job(self, "fewest=2", options=options, fault="1 fsync shard- kill")
        self.check(job.goes_on().finish())


class StaleWriters(FolderTest):
    def test_a_leader_wakes_in_a_later_generation(self):
        jobs = []
        for stage in self.each(stage for stage in STAGES if stage[0] == "0"):
            fault = f"{stage} stop"
            jobs.append(Job(self, "copies=0", "fewest=2", options=RECOVER, fault=fault))
        for job in jobs:
            job.until(lambda job=job: "went back to" in job.text).goes_on()
            os.kill(job.victim, signal.SIGCONT)
            job.until(lambda job=job: "rank 0 leaves generation 1" in job.text)
            self.assertNotIn("is not on disk", job.goes_on().finish().text)
            self.assertEqual(self.resume(folder=job.folder).starts[0], job.confirmed + 5)

    def test_a_leader_that_commits_late_calls_nothing_safe(self):
        options = [*RECOVER, "--spare-machines", "2"]
        job = Job(self, "copies=0", options=options, fault="0 rename step-15. hang")
        self.assertTrue(job.victim)
        (mark,) = self.folder.glob("*-job-*")
        mark.rename(mark.with_name(mark.name.replace("-1-job", "-2-job")))
        job.mend()
        before = job.goes_on().finish().text.partition("taken over by another generation")
        self.assertTrue(before[1])
        self.assertNotIn("step 15 is on disk", before[0])

    def test_a_job_goes_on_after_its_lock_has_lapsed(self):
        for stage in self.each(["0 mkdir step-15.", "0 rename step-15.", "0 rename step-5$"]):
            old = Job(self, "copies=0", fault=f"{stage} hang")
            self.assertTrue(old.victim)
            (self.folder / "orrery-lock").unlink()
            new = Job(self, "last=50", "copies=0").ends()
            old.mend()
            self.assertIn("taken over by another job", old.ends(1).text)
            self.assertGreaterEqual(new.starts[0], 10)
            self.assertTrue(self.checkpoint(45))
            self.assertEqual(self.resume().starts[0], 50)


class PowerCuts(FolderTest):
    def test_after_each_call(self):
        arguments = ["copies=0", "cells=10"]
        program = ["sh", "-c", f'exec "$@" >>{self.scratch}/record', "sh", BUILD / "tests/disk_ranks"]
        shape = {"ranks": 2, "record": "1", "program": program}
        Job(self, "last=15", *arguments, **shape).ends()
        Job(self, "last=25", *arguments, **shape).ends()
        record = (self.scratch / "record").read_text()

        disk = power_cuts.Disk(self.folder.parent)
        promises = {}
        promised = 0
        for line in record.splitlines():
            if line.startswith("call "):
                disk.apply(*line.split()[1:])
            elif found := re.match(r"step (\d+) is on disk|.* starts from step (\d+)", line):
                promised = max(promised, int(found[1] or found[2]))
            promises |= dict.fromkeys(disk.images(), promised)
        self.assertEqual(promised, 20)

        def check(image):
            top = Path(tempfile.mkdtemp(dir=self.scratch))
            for path, data in image:
                (top / path).mkdir() if data is None else (top / path).write_bytes(data)
            job = self.resume("cells=10", ranks=1, folder=top / "folder")
            self.assertGreaterEqual(job.starts[0], promises[image], image)
            self.assertNotIn("passing over", job.text)

        print(len(promises), "images")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(check, promises))


if __name__ == "__main__":
    unittest.main()
