"""The judgements of bench/compare: which runs count, who the best peer is, and what is met."""

import math
import subprocess
import sys
import unittest
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench" / "compare"))

from experiments import RATE
from runner import interpret, watch
from table import Results, merged


def output(errors=0, tcp_bytes=1100, end="exit_status 0\n"):
    result = f'{{"scenario":"block","verified_bytes":1000,"errors":{errors}}}'
    return f"a warning\n{result}\n{end}tcp_bytes {tcp_bytes}\n"


def failure(text, tcp_share=(1, math.inf)):
    return interpret(text, tcp_share, 60).get("failure")


def bursts(**rates):
    """None stands for a run that failed."""
    return Results(
        [
            {"experiment": "burst", "contender": contender}
            | ({"failure": "not done in 60 s"} if rate is None else {RATE: rate})
            for contender, runs in rates.items()
            for rate in runs
        ]
    )


class Runs(unittest.TestCase):
    def test_a_clean_run_counts_even_if_it_ends_badly(self):
        self.assertIsNone(failure(output()))
        self.assertIsNone(failure(output(end="")))

    def test_others_do_not(self):
        self.assertEqual(failure("tcp_bytes 5\n"), "not done in 60 s")
        self.assertEqual(failure("exit_status 1\ntcp_bytes 5\n"), "ended with status 1")
        self.assertEqual(failure(output(errors=2)), "2 errors")

    def test_nor_does_one_that_used_another_transport(self):
        self.assertIn("wrong transport", failure(output(tcp_bytes=10)))
        self.assertIsNotNone(failure(output(tcp_bytes=10**6), (0, 0)))
        self.assertIsNone(failure(output(tcp_bytes=30_000), (0, 0)))

    def test_one_that_hangs_after_its_result_is_not_waited_for(self):
        script = 'printf %s "$0"; read line'
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(["sh", "-c", script, output(end="")], **pipes) as process:
            self.assertIsNone(failure(watch(process, time_limit=3600, time_to_exit=0)))

    def test_merged_runs_are_all_kept_but_none_twice(self):
        first, second = ({"experiment": "burst", "contender": "orrery", RATE: r} for r in (1, 2))
        self.assertEqual(merged([first], [first, second]), [first, second])


class Verdicts(unittest.TestCase):
    def test_the_best_peer_sets_the_bar(self):
        results = bursts(orrery=[7, 7.5, 9], openmpi=[0.5], mpich=[1, None])
        (row,) = results.rows
        self.assertEqual(results.best_peer(row).name, "mpich")
        self.assertEqual(results.verdict(row, "orrery"), "≥ 8 ×: 7.50, **missed**")
        self.assertEqual(results.cell(row, "orrery"), "7.50 (7.00)")
        self.assertEqual(results.cell(row, "mpich"), "1.000; 1 of 2: not done in 60 s")

    def test_a_target_is_met_only_if_every_run_finished(self):
        for runs, verdict in [([9, 9], "met"), ([9, 9, None], "**missed**")]:
            results = bursts(orrery=runs, openmpi=[1])
            self.assertIn(verdict, results.verdict(results.rows[0], "orrery"))

    def test_a_baseline_may_lack_a_figure(self):
        results = bursts(baseline=[9])
        del results.runs[0][RATE]
        self.assertEqual(results.cell(results.rows[0], "baseline"), "")

    def test_there_is_no_verdict_without_a_peer(self):
        results = bursts(orrery=[9], openmpi=[None])
        self.assertIn("not measured", results.verdict(results.rows[0], "orrery"))


if __name__ == "__main__":
    unittest.main()
