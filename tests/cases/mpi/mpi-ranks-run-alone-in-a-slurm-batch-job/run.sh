#!/usr/bin/env bash
# Bug: `orrery run` starts an MPI program from an sbatch script or under salloc. Every rank is rank 0 of a world of 1, reductions give each its own
#   value, nothing is said, and the status is 0. It is so on both transports. `mpirun` in the same script is right.
# Promise: docs/mpi.md: `orrery run` starts an Open MPI program unchanged. (P1)
# Cause: src/launch/mpi/open_mpi.cpp, configure_open_mpi: with `schizo=^orte`, Open MPI's slurm component is asked. It finds an allocation but no step,
#   and overwrites the launcher's `ess=pmi` with `singleton`. With CONTROL=1 the same command runs outside the batch job.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
command -v slurmd > /dev/null && [ "$EUID" = 0 ] || lacks "Slurm and root"
mpicc.openmpi "$here/ranks.c" -o "$work/ranks" || cannot "ranks.c does not compile"
job="$orrery run --mpi-transport $TRANSPORT --machines 2 --ranks-per-machine 2 -- $work/ranks"
# Without an interface, a rank that takes itself for alone fails, where on any real node it goes on.
cat > "$work/script" << END
ip link add eth0 type veth peer name eth1 && ip address add 10.78.0.1/24 dev eth0 && ip link set eth0 up && ip link set eth1 up
if [ -n "${CONTROL:-}" ]; then $job > $work/job 2>&1; else sbatch --quiet --wait -o $work/job --wrap "$job"; fi
END
timeout 90 "$checkout/tests/bootstrap/with_slurm.sh" bash "$work/script"; status=$?
cat "$work/job" || cannot "the job did not start"
right=$(grep -c '^rank [0-3] of 4 has the sum 10$' "$work/job")
((right == 4)) || broken "$right of 4 ranks have the right sum, and the status is $status"
held "all 4 ranks have the right sum"
