"""tools/install-packages.sh, with stand-ins for every command that would change the machine."""
import os
import pathlib
import shutil
import subprocess
import tempfile
import unittest

SCRIPT = pathlib.Path(__file__).resolve().parents[2] / "tools" / "install-packages.sh"
SERVICES = ["munge", "slurmctld", "slurmd"]


def install(installed=(), options=(), apt_status=0):
    """The services that were stopped, those that were disabled, and whether an ssh server was unpacked."""
    with tempfile.TemporaryDirectory() as name:
        folder = pathlib.Path(name)
        (folder / "installed").write_text("".join(f"installed {package}\n" for package in installed))
        (folder / "calls").touch()
        (folder / "tools").mkdir()
        shutil.copy(SCRIPT.with_name("packages.txt"), folder / "tools")
        script = shutil.copy(SCRIPT, folder / "tools")
        stand_ins = {
            "dpkg-query": f"cat {folder}/installed",
            "apt-get": f'[ "$2" = download ] || printf "installed %s\\n" "$@" >> {folder}/installed; exit {apt_status}',
            "dpkg-deb": 'install -D /bin/true "$3/usr/sbin/sshd"',
            "sudo": 'exec "$@"',
            "invoke-rc.d": f'echo "$@" >> {folder}/calls',
            "update-rc.d": f'echo "$@" >> {folder}/calls',
        }
        for command, text in stand_ins.items():
            (folder / command).write_text(f"#!/bin/sh\n{text}\n")
            (folder / command).chmod(0o755)
        # Whatever the stand-ins don't cover must not be found, so the folders of system programs are left out.
        ran = subprocess.run([script, *options], env=os.environ | {"PATH": f"{folder}:/usr/bin:/bin"}, capture_output=True)
        assert ran.returncode == apt_status, ran.stderr
        calls = [line.split() for line in (folder / "calls").read_text().splitlines()]
        brought = (folder / "installed").read_text().splitlines()[len(installed):]
        assert "installed openssh-server" not in brought
        has_unpacked = (folder / "build/openssh-server/usr/sbin/sshd").exists()
        return [sorted(call[0] for call in calls if call[1] == verb) for verb in ("stop", "disable")] + [has_unpacked]


class InstallPackages(unittest.TestCase):
    def test_the_services_that_it_brings_are_stopped_and_disabled(self):
        self.assertEqual(install(), [SERVICES, SERVICES, True])

    def test_also_if_the_installation_fails_half_way(self):
        self.assertEqual(install(apt_status=100), [SERVICES, SERVICES, False])

    def test_the_services_of_a_real_cluster_node_are_left_alone(self):
        self.assertEqual(install(installed=["munge", "slurmd", "openssh-server"]), [["slurmctld"], ["slurmctld"], False])

    def test_nothing_is_touched_without_the_tests(self):
        self.assertEqual(install(options=["--without-tests"]), [[], [], False])

    def test_an_ssh_server_is_unpacked_though_no_package_is_missing(self):
        listed = SCRIPT.with_name("packages.txt").read_text().split()
        self.assertEqual(install(installed=listed), [[], [], True])


unittest.main()
