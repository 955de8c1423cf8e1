"""Jobs that one command starts on many hosts. Run it under with_hosts.sh, or Srun under with_slurm.sh.

Either way it has a process namespace to itself, so every process that it sees is its own.
"""

import os
import pty
import re
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

BUILD = Path(os.environ["BUILD"])
SSH_FOLDER = Path(os.environ.get("SSH_FOLDER", "/nonexistent"))
SSH = f"ssh -F {SSH_FOLDER}/ssh_config"
SLEEP = ["sh", "-c", "echo up; exec sleep 600"]
# Its ranks need a second of their grace.
SAVER = ["sh", "-c", "trap 'sleep 1; echo saved; exit' INT TERM; echo up; while :; do sleep 0.1; done"]


def output_of(*command):
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def processes(*options):
    return [int(word) for word in output_of("pgrep", "--runstates", "R,S,D,T", *options).split()]


def sshd_of(host):
    return (SSH_FOLDER / f"{host}.pid").read_text().strip()


def processes_on(host, name):
    return processes("--ns", sshd_of(host), "--nslist", "net", name)


def eventually(condition, describe=lambda: ""):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, describe()
        time.sleep(0.02)


class Job:
    def __init__(self, test, options, program, **more):
        self.logs = [Path(tempfile.mkstemp(dir=test.scratch)[1]) for _ in range(2)]
        command = [more.pop("orrery", BUILD / "bin/orrery"), "run", "--bind", "none"]
        command += [*test.shell, *options.split(), "--", *program]
        with self.logs[0].open("ab") as output, self.logs[1].open("ab") as errors:
            usual = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": errors}
            self.process = subprocess.Popen(command, **usual | {"cwd": test.scratch} | more)
        test.addCleanup(self.process.wait)
        test.addCleanup(self.process.kill)

    @property
    def output(self):
        return self.logs[0].read_text()

    @property
    def errors(self):
        return self.logs[1].read_text()

    def says(self, words, times=1):
        eventually(lambda: len(re.findall(rf"\b{words}\b", self.output + self.errors)) >= times, lambda: self.errors)
        return self

    def ends(self, status=0):
        assert self.process.wait(timeout=60) == status, (self.process.returncode, self.errors)
        return self


class HostsTest(unittest.TestCase):
    shell = ["--ssh", SSH]

    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()

    def tearDown(self):
        eventually(lambda: not processes("^(orrery|ssh$|srun|sleep|restart_file|disk_ranks)"),
                   lambda: output_of("ps", "-ef"))
        for file in SSH_FOLDER.glob("*.pid"):
            self.assertEqual(os.listdir(f"/proc/{sshd_of(file.stem)}/root/dev/shm"), [])

    def unplug(self, host):
        subprocess.run(["ip", "link", "set", host, "down"], check=True)
        self.addCleanup(subprocess.run, ["ip", "link", "set", host, "up"], check=True)

    def log_in_with(self, commands):
        profile = SSH_FOLDER / "home/.bashrc"
        profile.write_text(commands)
        self.addCleanup(profile.unlink)

    def signal_all(self, victims, number):
        self.assertTrue(victims)
        subprocess.run(["kill", f"-{number}", *map(str, victims)], capture_output=True, check=False)


class Starting(HostsTest):
    def places(self, text, options=""):
        (self.scratch / "hosts").write_bytes(text.encode())
        program = ["sh", "-c", "echo $ORRERY_RANK $(hostname)"]
        job = Job(self, f"--hostfile hosts {options}", program).ends()
        return [line.split()[1] for line in sorted(job.output.splitlines())]

    def test_ranks_go_where_the_file_says(self):
        text = "\ufeff# ours\r\nn2 slots=2\r\n\r\nn[3-4]\r\nn3\r\nlocalhost\r\n"
        self.assertEqual(self.places(text), ["n2", "n2", "n3", "n3", "n4", "login"])
        self.assertEqual(self.places(text, "--machines 2 --ranks-per-machine 1"), ["n2", "n3"])

    def test_an_mpi_program_spans_hosts_that_only_ssh_knows_by_name(self):
        self.shell = ["--ssh", SSH + " -o HostName=n%h"]
        self.assertIn("sum 6", Job(self, "--hosts 1,2:3", [BUILD / "tests/mpi_ranks"]).ends().output)

    def test_words_variables_and_folder_arrive_as_they_are(self):
        words = ["", "a b", "it's", '"$HOME"', "`id`;*", "two\nlines", "\\", "--", "[1,2]", "é!"]
        folder = self.scratch / "it's a $folder"
        folder.mkdir()
        script = 'printf "<%s>" "$@" "$VALUE" "$PWD" "$ORRERY_CHECKSUM" "$DISPLAY"'
        variables = os.environ | {"VALUE": "'\n$x", "DISPLAY": ":7", "not a name": "1"}
        job = Job(self, "--hosts n1 --checksum off", ["sh", "-c", script, "sh", *words], cwd=folder, env=variables)
        expected = [*words, "'\n$x", folder, "off", ""]
        self.assertEqual(job.ends().output, "".join(f"<{word}>" for word in expected))

    def test_the_secret_is_on_no_command_line(self):
        job = Job(self, "--hosts n1,n2", ["sh", "-c", "echo $ORRERY_SECRET up; exec sleep 600"])
        (secret,) = set(job.says("up", 2).output.split()) - {"up"}
        self.assertNotIn(secret, output_of("ps", "-efww"))
        job.process.terminate()
        job.ends(143)

    def test_rank_0_gets_the_input_and_its_output_is_unchanged(self):
        data = os.urandom(3 << 20)
        job = Job(self, "--hosts n1:2,n2", ["cat"], stdin=subprocess.PIPE)
        job.process.communicate(data)
        self.assertEqual(job.ends().logs[0].read_bytes(), data)
        self.assertEqual(job.errors, "")

    def test_no_input_is_lost_to_a_suspension(self):
        data = os.urandom(1 << 20)
        (self.scratch / "input").write_bytes(data)
        # The page that it takes first leaves the deputy in the middle of a write.
        script = "head -c 4096; sleep 0.3; echo up >&2; until [ -e go ]; do sleep 0.05; done; exec cat"
        with (self.scratch / "input").open() as file:
            job = Job(self, "--hosts n1", ["sh", "-c", script], stdin=file)
        eventually(lambda: "up" in job.errors)
        (deputy,) = processes_on("n1", "orrery-deputy")
        os.kill(deputy, signal.SIGSTOP)
        eventually(lambda: set(output_of("ps", "-Lo", "state=", str(deputy)).split()) == {"T"})
        os.kill(deputy, signal.SIGCONT)
        (self.scratch / "go").touch()
        self.assertTrue(job.ends().logs[0].read_bytes() == data)

    def test_a_login_that_is_noisy_and_starts_a_daemon(self):
        self.log_in_with("echo welcome >&2; printf unfinished >&2; sleep 600 &> /dev/null &")
        job = Job(self, "--hosts n1,n2", ["sh", "-c", "echo up"]).ends()
        self.assertEqual((job.output, job.errors.count("welcome")), ("up\nup\n", 1))
        daemons = processes("--exact", "sleep")
        self.assertEqual(len(daemons), 2)
        self.signal_all(daemons, signal.SIGKILL)

    def test_long_lines_stay_whole(self):
        script = "for i in 1 2 3; do head -c 200000 /dev/zero | tr '\\0' $ORRERY_RANK; sleep .4; echo; done >&2"
        lines = Job(self, "--hosts n[1-3]", ["sh", "-c", script]).ends().errors.splitlines()
        self.assertEqual(sorted(lines), sorted([digit * 200000 for digit in "012"] * 3))

    def test_ranks_write_to_a_terminal_if_the_command_does(self):
        ends = pty.openpty()
        Job(self, "--hosts n1", ["test", "-t", "1"], stdout=ends[1]).ends(0)
        Job(self, "--hosts n1", ["test", "-t", "1"]).ends(1)
        for end in ends:
            os.close(end)

    def test_the_status_is_the_first_failures_and_is_explained_once(self):
        job = Job(self, "--hosts n[1-3]", ["sh", "-c", "[ $ORRERY_RANK = 2 ] && exit 255; sleep 600"])
        self.assertEqual(job.ends(255).errors.count("rank 2 on machine 2 exited with status 255"), 1)

    def test_nothing_that_a_rank_prints_passes_for_its_status(self):
        script = r"printf '\037orrery, to the starting command%s: x0\n' '' ' ' >&2; sleep 0.3; exit 5"
        self.assertEqual(Job(self, "--hosts n1", ["sh", "-c", script]).ends(5).errors.count(": x0"), 2)

    def test_a_relative_pwd_is_not_passed_on(self):
        job = Job(self, "--hosts n1", ["pwd"], env=os.environ | {"PWD": "."})
        self.assertEqual(job.ends().output, f"{self.scratch}\n")

    def test_output_that_is_lost_fails_the_job(self):
        with open("/dev/full", "wb") as full:
            self.assertIn("No space left", Job(self, "--hosts n1,n2", SLEEP, stdout=full).ends(1).errors)

    def test_a_reader_that_has_left_ends_the_job(self):
        job = Job(self, "--hosts n1,n2", ["yes"], stdout=subprocess.PIPE)
        job.process.stdout.close()
        job.ends(141)


class Refusing(HostsTest):
    def refused(self, options, program, status, pattern, **more):
        job = Job(self, options, program, **more).ends(status)
        self.assertRegex(job.errors, pattern)
        self.assertEqual(job.output, "")

    def hide(self, host, path):
        """Puts an empty file system over that folder, on that host alone."""
        inside = ["nsenter", "--target", sshd_of(host), "--mount"]
        subprocess.run([*inside, "mount", "-t", "tmpfs", "tmpfs", path], check=True)
        self.addCleanup(subprocess.run, [*inside, "umount", "--lazy", path], check=True)
        return Path(f"/proc/{sshd_of(host)}/root{path}")

    def test_a_host_that_is_unknown_or_wants_a_password(self):
        self.refused("--hosts n1,n99,n2", SLEEP, 1, "n99: ssh: Could not resolve(.|\n)*not start on n99")
        self.refused("--hosts n1,nobody@n2", SLEEP, 1, "Permission denied(.|\n)*not start on nobody@n2")

    def test_a_host_that_is_silent(self):
        self.unplug("n3")
        self.refused("--hosts n3,n1 --meet-timeout 1", SLEEP, 1, "n3 has not answered")

    def test_a_host_that_lacks_the_program_or_the_folder(self):
        program = shutil.copy("/bin/true", self.scratch)
        self.hide("n2", self.scratch)
        self.refused("--hosts n[1-3]", [program], 127, f"n2: orrery: cannot run {program}", cwd="/")
        folder = tempfile.mkdtemp(dir=self.scratch)
        self.refused("--hosts n[1-3]", SLEEP, 1, f"n2: .*cd.* {folder}(.|\n)*not start on n2", cwd=folder)

    def test_a_host_that_lacks_orrery_or_has_another_version(self):
        theirs = self.hide("n2", BUILD / "bin") / "orrery"
        self.refused("--hosts n1,n2", SLEEP, 1, "n2: .*bin/orrery.*not found(.|\n)*not start on n2")
        version = output_of(BUILD / "bin/orrery", "--version").strip().encode()
        theirs.write_bytes((BUILD / "bin/orrery").read_bytes().replace(version + b"\0", b"9" + version[1:] + b"\0"))
        theirs.chmod(0o755)
        self.refused("--hosts n1,n2", SLEEP, 1, r"n2: .*this is Orrery 9\.")

    def test_a_login_that_reads_a_line(self):
        self.log_in_with("read -r answer")
        self.refused("--hosts n1", ["pwd"], 1, "not start on n1")

    def test_bad_options(self):
        self.refused("--hosts n1,-oProxyCommand=x", SLEEP, 2, "cannot read '-oProxyCommand=x'")
        self.refused("--hosts n1 --machines 2", SLEEP, 2, "--machines")
        self.refused("--hosts n1 --machine-index 0", SLEEP, 2, "excludes")
        self.refused("--hostfile missing", SLEEP, 2, "missing")


class Ending(HostsTest):
    def test_a_signal_gives_the_ranks_their_grace_though_input_is_waiting(self):
        for number in (signal.SIGINT, signal.SIGTERM):
            with open("/dev/zero", "rb") as endless:
                job = Job(self, "--hosts n1,n2 --grace 50", SAVER, stdin=endless).says("up", 2)
            job.process.send_signal(number)
            self.assertEqual(job.ends(128 + number).output.count("saved"), 2)

    def test_so_does_one_to_every_process_however_far_apart(self):
        job = Job(self, "--hosts n1,n2 --grace 50", SAVER).says("up", 2)
        self.signal_all(set(processes("^(orrery|ssh$)")) - {job.process.pid}, signal.SIGTERM)
        time.sleep(0.2)
        job.process.terminate()
        self.assertEqual(job.ends(143).output.count("saved"), 2)

    def test_a_second_signal_ends_the_grace(self):
        program = ["sh", "-c", "trap 'echo heard' TERM; echo up; while :; do sleep 1; done"]
        job = Job(self, "--hosts n1,n2 --grace 600", program).says("up", 2)
        job.process.terminate()
        job.says("heard", 2)
        time.sleep(0.2)
        job.process.terminate()
        job.ends(143)

    def test_sigterm_writes_a_teams_checkpoint(self):
        options = "--hosts n[1-3] --checkpoint-folder saved --grace 50"
        job = Job(self, options, [BUILD / "tests/disk_ranks"]).says("has confirmed step")
        confirmed = max(map(int, re.findall(r"has confirmed step (\d+)\D", job.output)))
        job.process.terminate()
        job.ends(143)
        later = Job(self, options, [BUILD / "tests/disk_ranks", "last=0"]).ends()
        self.assertGreaterEqual(int(re.search(r"starts from step (\d+)", later.output)[1]), confirmed)

    def test_killing_any_part_of_the_command_leaves_nothing(self):
        for name, status in [("orrery", -9), ("orrery-job", 137), ("ssh", 1)]:
            job = Job(self, "--hosts n1,n2", SLEEP).says("up", 2)
            self.signal_all(processes("--ns", "1", "--nslist", "net", "--exact", name), signal.SIGKILL)
            job.ends(status)
            self.tearDown()


class Losing(HostsTest):
    def test_hosts_that_no_longer_hear_the_command_clean_up(self):
        job = Job(self, "--hosts n1,n2 --error-deadline 2 --meet-timeout 5", SLEEP).says("up", 2)
        self.unplug("switch")
        eventually(lambda: not processes_on("n1", "orrery|sleep") + processes_on("n2", "orrery|sleep"))
        self.assertIn("the host n2 is lost", job.ends(1).errors)

    def test_a_team_outlives_a_connection(self):
        program = [BUILD / "tests/disk_ranks", "until=end"]
        job = Job(self, "--hosts n[1-4] --spare-machines 1 --on-failure recover --error-deadline 2", program)
        job.says("has confirmed step")
        starts = job.output.count("starts from step")
        self.signal_all(processes("--exact", "ssh")[:1], signal.SIGKILL)
        job.says("the host n1 is lost").says("starts from step", starts + 1)
        (self.scratch / "end").touch()
        self.assertNotIn("WRONG", job.ends().output)

    def test_a_rerun_outlives_the_first_host_and_reads_its_input_again(self):
        (self.scratch / "input").write_text("the input\n")
        program = ["sh", "-c", "cat; echo up; [ $ORRERY_ATTEMPT = 2 ] || exec sleep 600"]
        options = "--hosts n[1-3] --spare-machines 1 --on-failure rerun --error-deadline 2"
        with (self.scratch / "input").open() as file:
            job = Job(self, options, program, stdin=file).says("up", 2)
        self.unplug("n1")
        self.assertEqual(job.ends().output.count("the input"), 2)
        self.assertIn("the host n1 is lost", job.errors)
        # Its deputy then finds the connection closed.
        subprocess.run(["ip", "link", "set", "n1", "up"], check=True)


class Srun(HostsTest):
    shell = []

    def test_an_mpi_program_with_input_and_status(self):
        hosts = f"--hosts {os.environ['SLURM_JOB_NODELIST']} --ranks-per-machine 2"
        self.assertIn("sum 6", Job(self, hosts, [BUILD / "tests/mpi_ranks"]).ends().output)
        job = Job(self, hosts, ["sh", "-c", 'read x || exit 0; echo "$x $(hostname)"; exit 7'], stdin=subprocess.PIPE)
        job.process.communicate(b"from\n")
        self.assertEqual(job.ends(7).output, "from first\n")

    def test_a_node_outside_the_allocation(self):
        self.assertIn("not start on third", Job(self, "--hosts first,third", SLEEP).ends(1).errors)

    def test_signals(self):
        job = Job(self, "--hosts first,second --grace 50", SAVER).says("up", 2)
        job.process.terminate()
        self.assertEqual(job.ends(143).output.count("saved"), 2)
        job = Job(self, "--hosts first,second", ["sh", "-c", "echo $OMPI_FILE_LOCATION up; exec sleep 600"])
        folders = set(job.says("up", 2).output.split()) - {"up"}
        job.process.kill()
        self.tearDown()
        self.assertEqual([Path(each).parent.exists() for each in folders], [False, False])


if __name__ == "__main__":
    assert re.search(rb"with_(hosts|slurm).sh", Path("/proc/1/cmdline").read_bytes())
    unittest.main()
