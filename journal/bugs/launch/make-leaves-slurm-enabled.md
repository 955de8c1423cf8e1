# `make` left munge and Slurm enabled at boot

**How it showed.** After `make` had installed the tests' packages, munge, slurmctld and slurmd were started at every boot.

**Found by.** The audit of 99c9612.

**Cause.** Debian starts and enables a service when it is installed. The tests need only the programs, and start their own cluster in namespaces.

**Fix.** `tools/install-packages.sh` stops and disables those of the three that it has just installed, even if the installation fails half way. It leaves alone
any that the machine had before, which may be a real cluster's.

**Cost.** None. A machine on which an earlier version has installed them needs `systemctl disable --now munge slurmctld slurmd` once.

**Test.** `tests/tools/install_packages_test.py`.
