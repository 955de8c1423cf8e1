"""Starves the injector and holds up its stops, on a clock of the test's own."""

import os
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import faults
import job


class Idle(faults.Fault):
    what = "cut"

    def begin(self):
        pass


class StopNothing(faults.Stop):
    what = "stop-machine"

    def find(self):
        return ["a process"]

    def begin(self):
        pass

    def end(self):
        pass


def inject(delays, kind=Idle):
    """The sleeps of a fault last longer by those. Returns the log."""
    clock = SimpleNamespace(now=100.0)

    def sleep(seconds):
        clock.now += seconds + delays.pop(0)

    with tempfile.TemporaryDirectory() as folder:
        with mock.patch.object(faults, "time", SimpleNamespace(time=lambda: clock.now, sleep=sleep)):
            kind(SimpleNamespace(folder=Path(folder)), 2, [1]).inject(101.0)
        return (Path(folder) / "faults.log").read_text()


class Starvation(unittest.TestCase):
    def test_a_short_delay_is_only_logged(self):
        self.assertRegex(inject([0, 0.1, 0.1]), r"^101\.1000 103\.1800 cut 1 ")

    def test_a_late_start_or_end_proves_nothing(self):
        for delays in [0, 0.3, 0], [0, 0, 0.3]:
            with self.assertRaisesRegex(RuntimeError, "starved for 0.30 s"):
                inject(delays)


class Onset(unittest.TestCase):
    @mock.patch.object(faults, "can_run", side_effect=[True, True, False])
    def test_a_slow_stop_is_logged_and_lasts_no_longer(self, _):
        log = inject([0, 0, 0.0048, 0.0068, 0], StopNothing)
        self.assertRegex(log, r"^101\.0000 102\.9800 stop-machine 1 onset=0\.0120 margin=0\.0000 ")

    @mock.patch.object(faults, "can_run", return_value=True)
    def test_a_stop_that_does_not_take_hold_proves_nothing(self, _):
        with self.assertRaisesRegex(RuntimeError, "proves nothing"):
            inject([0, 0, 0.2, 0.1, 0], StopNothing)

    def test_a_process_can_run_until_it_is_stopped(self):
        script = "import threading; threading.Thread(target=input).start(); print(flush=True)"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen([sys.executable, "-c", script], **pipes) as child:
            try:
                child.stdout.readline()
                self.assertTrue(job.can_run(child.pid))
                child.send_signal(signal.SIGSTOP)
                os.waitpid(child.pid, os.WUNTRACED)
                self.assertFalse(job.can_run(child.pid))
            finally:
                child.kill()
        self.assertFalse(job.can_run(child.pid))


unittest.main()
