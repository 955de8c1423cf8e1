"""phases_test.py ORRERY: the table of `larkspur --phases`, from whole jobs."""
import json
import shutil
import subprocess
import sys
import unittest
from pathlib import Path

ORRERY = Path(sys.argv.pop(1))
STEP = ["larkspur", "--phases", "--json", "--steps", "3", "--scale", "0.01", "--compute-ms", "20"]
PHASES = ["barrier", "posts", "compute", "reads", "halos", "blocks", "allreduce"]
OWN_CLOCK = ["unshare", "--time", "--monotonic"]


class Phases(unittest.TestCase):
    def table_of(self, *arguments):
        report = json.loads(subprocess.check_output([ORRERY, *arguments]).splitlines()[-1])
        table = report["phases"]
        for mark in ("half_ms", "p90_ms", "last_ms"):
            ends = [table["finished"][phase][mark] for phase in PHASES]
            self.assertEqual(ends, sorted(ends))
        self.assertGreater(table["finished"]["compute"]["half_ms"], 10)
        self.assertLess(table["limits"]["compute_ms"], table["step_ms"])
        self.assertEqual(sum(table["reasons"].values()), 3)
        for kind in ("reads", "halos"):
            self.assertGreater(table[kind]["timed"], 0)
            self.assertLessEqual(table[kind]["p50_ms"], table[kind]["p99_ms"])
        return table

    def test_a_real_compute(self):
        table = self.table_of("bench", *STEP, "--machines", "2", "--ranks-per-machine", "2", "--bind", "none", "--link-gbit", "10")
        self.assertAlmostEqual(table["limits"]["wire_ms"], table["busiest_link_bytes"] * 8e-7)

    @unittest.skipUnless(shutil.which("unshare") and subprocess.run([*OWN_CLOCK, "1", "true"]).returncode == 0, "needs time namespaces")
    def test_sleeping_ranks_whose_machines_clocks_are_hours_apart(self):
        # The tenth machine is two levels down the tree.
        shifted = f'exec {" ".join(OWN_CLOCK)} $((ORRERY_RANK * 3600)) "$@"'
        table = self.table_of("run", "--machines", "10", "--bind", "none", "--", "sh", "-c", shifted, "sh",
                              ORRERY.parent / "orrery-bench", *STEP, "--in-job", "--sleep-compute", "--far-reads")
        self.assertLess(table["step_ms"], 300_000)
        self.assertLess(table["halos"]["p99_ms"], 100_000)


unittest.main()
