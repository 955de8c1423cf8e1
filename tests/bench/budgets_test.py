"""Small runs of incast and pinning, held to the limits that don't depend on the host's speed.

Usage: budgets_test.py ORRERY SANITIZERS TEST...
"""

import json
import subprocess
import sys
import unittest

MB = 1 << 20
ORRERY = sys.argv.pop(1)
# A sanitizer's own memory would count as growth.
SANITIZED = sys.argv.pop(1) != "none"


def bench(arguments):
    command = [ORRERY, "bench", *arguments.split(), "--bind", "none", "--json"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return json.loads(output.splitlines()[-1])


class Budgets(unittest.TestCase):
    def test_incast(self):
        # 144 senders of 64 KB are more than the budget for payloads.
        result = bench("incast --machines 19 --scale 0.1 --steps 5")
        self.assertEqual(result["senders"], 144)
        self.assertLessEqual(result["unexpected_peak_bytes"], 8 * MB)
        # Which payloads get the last credit depends on timing. The simulation checks that no credit leaks.
        self.assertGreaterEqual(result["unexpected_peak_bytes"], 8 * MB - 64 * 1024)
        self.assertGreater(result["declined_messages"], 0)
        self.assertGreaterEqual(result["halos"]["envelopes"], 144 * 101)
        self.assertLessEqual(result["cap"]["envelopes"], result["envelope_limit"])
        self.assertGreater(result["cap"]["held_back"], 0)
        self.assertEqual(result["first_contact_eager_share"], 1)
        self.assertEqual(result["calm_eager_share"], 1)
        for phase in ("large", "halos", "cap"):
            self.assertLess(result[phase]["parked_bytes"], 4096, phase)
        if not SANITIZED:
            # Only to show that growth is seen. The kernel's peak is kept roughly, per core.
            self.assertGreater(result["large"]["growth_bytes"], 4 * MB)
            self.assertLessEqual(result["large"]["growth_bytes"], 24 * MB)
            self.assertLessEqual(result["receiver_growth_bytes"], 24 * MB + 96 * 144 * 100)

    def test_pinning(self):
        # At this scale each block is too long for a short cut, which needs no pin.
        result = bench("pinning --machines 2 --ranks-per-machine 4 --scale 0.07 --steps 1")
        self.assertGreater(result["buffer_bytes"], 2 * result["budget_bytes"])
        self.assertLessEqual(result["pinned_peak_bytes"], result["budget_bytes"])
        self.assertGreater(result["evictions"], 0)
        self.assertGreater(result["renewed_in_place"], 0)
        self.assertGreaterEqual(result["pulled_share"], 0.9)
        self.assertGreater(result["throughput_vs_unlimited"], 0)
        self.assertEqual(result["exposed"]["pipelined_share"], 1)


if __name__ == "__main__":
    unittest.main()
