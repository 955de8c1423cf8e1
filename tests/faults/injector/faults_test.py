"""Starves the injector, on a clock of the test's own."""

import tempfile
import unittest
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import faults


class Idle(faults.Fault):
    what = "cut"

    def begin(self):
        pass


def inject(delays):
    """The three sleeps of a fault last longer by those. Returns the log."""
    clock = SimpleNamespace(now=100.0)

    def sleep(seconds):
        clock.now += seconds + delays.pop(0)

    with tempfile.TemporaryDirectory() as folder:
        with mock.patch.object(faults, "time", SimpleNamespace(time=lambda: clock.now, sleep=sleep)):
            Idle(SimpleNamespace(folder=Path(folder)), 2, [1]).inject(101.0)
        return (Path(folder) / "faults.log").read_text()


class Starvation(unittest.TestCase):
    def test_a_short_delay_is_only_logged(self):
        self.assertRegex(inject([0, 0.1, 0.1]), r"^101\.1000 103\.1800 cut 1 ")

    def test_a_late_start_or_end_proves_nothing(self):
        for delays in [0, 0.3, 0], [0, 0, 0.3]:
            with self.assertRaisesRegex(RuntimeError, "starved for 0.30 s"):
                inject(delays)


unittest.main()
