"""The deadline benchmark on real processes. These checks hold on a host of any speed, since none
requires a transfer to be in time.

Usage: deadline_test.py ORRERY
"""

import json
import os
import subprocess
import sys
import unittest

ORRERY = sys.argv.pop(1)
TWO_MACHINES = "--machines 2 --ranks-per-machine 1 --case lone"


class Deadline(unittest.TestCase):
    def bench(self, options, prefix=""):
        command = [*prefix.split(), ORRERY, "bench", "deadline", "--json", "--compute-ms", "5"]
        done = subprocess.run(command + options.split(), stdout=subprocess.PIPE)
        result = json.loads(done.stdout.splitlines()[-1])
        self.assertEqual(result["errors"], result["late_transfers"])
        self.assertEqual(result["errors"] != 0, result["worst_over_bound"] > 1)
        self.assertEqual(result["errors"] != 0, done.returncode != 0)
        return result

    def test_every_case_delivers_the_right_bytes(self):
        result = self.bench("--network ethernet-10 --scale 0.01")
        self.assertEqual(len(result["cases"]), 8)

    def test_first_contact_is_timed_between_machines_that_have_not_met(self):
        result = self.bench("--machines 9 --ranks-per-machine 1 --case first_contact --scale 0.01")
        self.assertGreater(result["first_contacts"], 0)
        self.assertEqual(result["transfers"], 72)

    def test_nothing_is_subtracted_without_real_time_priority(self):
        prefix = "prlimit --rtprio=0"
        if os.getuid() == 0:
            prefix += " setpriv --bounding-set=-sys_nice"
        result = self.bench(f"{TWO_MACHINES} --scale 0.01", prefix)
        self.assertIn("refused", result["host_stalls"])
        self.assertEqual(result["longest_host_stall_ms"], 0)


if __name__ == "__main__":
    unittest.main()
