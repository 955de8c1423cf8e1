# `make` ran an ssh server while it installed packages

**How it showed.** It was not seen on a machine. Debian starts and enables sshd as soon as that is configured, and it takes passwords on every address. The script disabled it only at its own end, and not at all if it was killed or the package stayed half configured.

**Found by.** [A review](../../breaking-answered-reads-and-many-hosts.md) of the new code, and then the package's own scripts.

**Cause.** The tests need only the program, but the package was installed.

**Fix.** `tools/install-packages.sh` unpacks it into `build/openssh-server`, unless the machine has it. It never touches the service. The tests add the user that sshd needs in their own mount namespace.

**Cost.** One download after `make clean`.

**Test.** `tests/tools/install_packages_test.py`.
