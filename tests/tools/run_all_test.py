"""tests/cases/run-all, with a case in the usual style and a stand-in for the launcher."""
import pathlib
import shutil
import subprocess
import sys
import tempfile
import unittest

CASES = pathlib.Path(__file__).resolve().parents[1] / "cases"
USUAL_CASE = """
said=$("$orrery" run) || cannot "the job failed"
[ "$said" = right ] || broken "it said $said"
held "it was right"
"""
CRASH, HANG = "kill -SEGV $$", "exec sleep 600"


def run_all(launcher, case=USUAL_CASE, is_open=False, preset="release", options=()):
    """The status, and the closing line."""
    with tempfile.TemporaryDirectory() as name:
        cases, checkout = pathlib.Path(name, "project/tests/cases"), pathlib.Path(name, "checkout")
        (cases / "area/name").mkdir(parents=True)
        for file in ("run-all", "lib.sh"):
            shutil.copy(CASES / file, cases)
        (cases / "area/name/run.sh").write_text('. "$(dirname "$0")/../../lib.sh"\n' + case)
        if is_open:
            (cases / "area/name/open").touch()
        command = checkout / "build" / preset / "bin/orrery"
        command.parent.mkdir(parents=True)
        command.write_text(f"#!/bin/sh\n{launcher}\n")
        command.chmod(0o755)
        limit = ["--seconds", "1"] if launcher == HANG else []
        ran = subprocess.run(["env", f"TMPDIR={name}", sys.executable, cases / "run-all", checkout, "--preset", preset, *limit, *options],
                             capture_output=True, text=True)
        return ran.returncode, ran.stdout.splitlines()[-1]


PASSED = (0, "cases: 1 passed, 0 failed, 0 skipped")
FAILED = (1, "cases: 0 passed, 1 failed, 0 skipped")


class RunAll(unittest.TestCase):
    def test_a_right_answer_passes_and_a_wrong_one_fails(self):
        self.assertEqual(run_all("echo right"), PASSED)
        self.assertEqual(run_all("echo wrong"), FAILED)

    def test_an_open_case_may_show_its_bug(self):
        self.assertEqual(run_all("echo wrong", is_open=True), (0, "cases: 0 passed, 0 failed, 0 skipped"))

    def test_a_crash_or_a_hang_fails_even_an_open_case(self):
        for launcher in (CRASH, HANG):
            for is_open in (False, True):
                with self.subTest(launcher=launcher, is_open=is_open):
                    self.assertEqual(run_all(launcher, is_open=is_open), FAILED)

    def test_a_report_of_a_sanitizer_fails_a_case_that_has_held(self):
        reports = 'path=${ASAN_OPTIONS#log_path=}; echo "SUMMARY: AddressSanitizer: planted" > "${path%%:*}.1"; echo right'
        self.assertEqual(run_all(reports, preset="address"), FAILED)
        self.assertEqual(run_all(reports, preset="address", options=["--only-reports"]), FAILED)

    def test_a_lack_of_reports_does_not_pass_where_nothing_has_run(self):
        self.assertEqual(run_all("echo right", options=["--only-reports"]), PASSED)
        self.assertEqual(run_all(CRASH, options=["--only-reports"])[0], 1)

    def test_only_a_named_lack_is_a_skip(self):
        self.assertEqual(run_all("true", 'lacks "a tool"'), (0, "cases: 0 passed, 0 failed, 1 skipped"))
        self.assertEqual(run_all("true", "exit 77"), FAILED)

    def test_cleaning_up_signals_no_job_that_has_ended(self):
        case = 'kill() { [ $# = 1 ] || echo "BROKEN: kill $*"; }\ntrue &\nwhile [ -e /proc/$! ]; do sleep 0.01; done\nheld "so far"'
        self.assertEqual(run_all("true", case), PASSED)


unittest.main()
