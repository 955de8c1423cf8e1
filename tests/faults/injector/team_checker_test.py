"""Plants each kind of violation in a sound record."""

import unittest

import team_checker

RECORD = """\
1.0 generation 1 starts from step 0 with 2 ranks: rank 0 is 0
1.0 generation 1 starts from step 0 with 2 ranks: rank 1 is 1
2.0 generation 1 has confirmed step 10
9.0 generation 2 starts from step 10 with 1 ranks: rank 0 is 0
orrery: lost rank 1 on machine 1; went back to step 10 in 0.10 s, as generation 2 with 1 ranks
12.0 generation 2 has confirmed step 20
20.0 generation 2 has confirmed step 30
26.0 generation 3 starts from step 30 with 2 ranks: rank 0 is 0
27.0 generation 3 has confirmed step 40
"""
FAULTS = "5.0 25.0 cut 1\n"
PLANTS = [
    ("rank 1 is 1", "rank 0 is 1", "two generations"),
    ("rank 1 is 1", "rank 1 is 1\nWRONG cells", "WRONG"),
    ("from step 30", "from step 20", "before the confirmed step 30"),
    ("step 40\n", "step 40\n28.0 generation 1 has confirmed step 15\n", "confirmed step 15"),
    ("has confirmed step 20", "has confirmed step 10", "no work"),
    ("has confirmed step 30", "has confirmed step 20", "no work"),
    ("step 30 with 2", "step 30 with 1", "not whole"),
    ("back to step 10", "back to step 20", "wrong step"),
    ("went back", "", "no launcher reports"),
]


def verdict(record, **expected):
    return "\n".join(team_checker.check(record, FAULTS, 40, 2, **expected))


class TeamChecker(unittest.TestCase):
    def test_passes_a_sound_record(self):
        self.assertEqual(verdict(RECORD), "")

    def test_finds_each_plant(self):
        for old, new, words in PLANTS:
            self.assertIn(words, verdict(RECORD.replace(old, new)))

    def test_requires_a_stop_and_its_reason(self):
        self.assertRegex(verdict(RECORD, stops_with="no quorum"), "says: no quorum\n.*has to stop")
        self.assertIn("no rank says", verdict(RECORD, says="checkpoint_bytes"))

    def test_requires_a_later_job_to_resume(self):
        later = "50.0 generation 1 starts from step 1000 with 3 ranks: rank 0"
        self.assertFalse(list(team_checker.check_later_job(RECORD, later)))
        for bad in ("", later.replace("1000", "10"), later + " WRONG", later + " passing over"):
            self.assertTrue(list(team_checker.check_later_job(RECORD, bad)))

    def test_requires_a_change_to_repeat_nothing(self):
        record = RECORD + "8.9 generation 1 has begun step 10\n"
        self.assertFalse(list(team_checker.check_change(record, FAULTS, 1)))
        for old, new, words in [
            ("begun step 10", "begun step 11", "repeats a step"),
            ("9.0 generation 2", "4.0 generation 2", "not replaced in time"),
            ("30 with 2 ranks: rank 0 is 0", "30 with 2 ranks: rank 0 is 1 in", "works on"),
            ("lost rank 1", "slow machine 0 to", "a sound machine"),
        ]:
            self.assertIn(words, next(team_checker.check_change(record.replace(old, new), FAULTS, 1)))

    def test_compares_every_digest(self):
        self.assertFalse(list(team_checker.check_galaxy(RECORD + "digest 1f", "1f")))
        for digests in ("", "digest 1f digest 2e"):
            self.assertTrue(list(team_checker.check_galaxy(RECORD + digests, "1f")))


unittest.main()
