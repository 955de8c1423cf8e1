"""A profile never lets traffic through early. These limits hold on a host of any speed.

Usage: profiles_test.py ORRERY
"""

import json
import subprocess
import sys
import unittest

ORRERY = sys.argv.pop(1)
GIGABIT = 1e9 / 8
MEBIBYTE = 1 << 20


def bench(scenario, network, options):
    command = [ORRERY, "bench", scenario, "--json", "--bind", "none", "--network", network]
    done = subprocess.run(command + options.split(), stdout=subprocess.PIPE)
    result = json.loads(done.stdout.splitlines()[-1])
    # A slow host makes transfers late. That is no concern of these tests, but any other error is.
    assert result["errors"] == result.get("late_transfers", 0), result
    assert (done.returncode != 0) == (result["errors"] != 0), done.returncode
    return result


class Profiles(unittest.TestCase):
    def test_latency_is_added(self):
        result = bench("latency", "long-haul", "--steps 1 --scale 0.005")
        self.assertGreaterEqual(result["one_way_us"], 5000)

    def test_a_block_is_held_to_the_rate(self):
        result = bench("block", "ethernet-1", "--steps 1 --scale 0.05")
        self.assertLessEqual(result["gigabytes_per_s"], GIGABIT / 1e9)

    def test_the_control_stream_is_held_to_the_rate(self):
        result = bench("burst", "ethernet-1", "--steps 3")
        self.assertLessEqual(result["million_messages_per_s"], GIGABIT / 256 / 1e6)

    def test_all_connections_share_one_port_each_way(self):
        for case, megabytes in [("many_senders", 1024), ("many_receivers", 512)]:
            with self.subTest(case):
                result = bench("deadline", "ethernet-1", f"--case {case} --scale 0.05 --compute-ms 5")
                seconds = result["cases"][case]["blocks"]["longest_ms"] / 1e3
                # Ranks post at slightly different times, and each transfer is timed from its own.
                self.assertGreater(seconds, 0.6 * 0.05 * megabytes * MEBIBYTE / GIGABIT)


if __name__ == "__main__":
    unittest.main()
