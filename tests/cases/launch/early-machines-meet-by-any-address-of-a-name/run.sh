#!/bin/bash
# Bug: Real machines meet by a name that has two addresses, and that means 127.0.1.1 on machine 0, as on Debian. Those that start before machine 0 now each put
#   their agent on either network by chance, where they used to take the resolver's first choice. An MPI job on Open MPI's transports then aborts in its first
#   collective. Here the hosts prefer IPv4 and the second address is of IPv6. At 1eade504 the same job always ran.
# Found by: the independent test of the fixes to the launcher, by a model.
# Kind: false error
# Takes: plain use (a name with two addresses, and --mpi-transport open-mpi)
# Promise: docs/running.md: "Run the same command once on each machine, in any order".
# Cause: `reach` in src/launch/seat.cpp dials the addresses in turn, and keeps whichever has its turn when machine 0 comes up. select_tcp_interface in
#   src/launch/mpi/open_mpi.cpp then confines each machine's Open MPI to its own agent's network.
# Fix: Once a later address has answered, try the earlier ones again, and take the first that answers.
# Seen: 6 of 6 runs. The control, in which machine 0 starts first: 0 of 2. At 1eade504: 0 of 2. Each of those has six jobs.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../../common/sum/sum.c
hosts 4
echo "precedence ::ffff:0:0/96 100" > "$work/gai.conf"
for m in 0 1 2 3; do
  on $m ip address add "fd00::$((m + 1))/64" dev eth0 nodad || cannot "no IPv6"
  printf '%s first\n' "$(address 0)" fd00::1 > "$work/hosts$m"
done
echo "127.0.1.1 first" > "$work/hosts0"

machine() {
  on "$1" unshare --mount sh -c "mount --bind $work/hosts$1 /etc/hosts && mount --bind $work/gai.conf /etc/gai.conf && exec \"\$@\"" - \
    timeout -k 2 20 "$orrery" run --machines 4 --machine-index "$1" --meet "first:$((7000 + job))" --mpi-transport open-mpi -- "$work/sum" \
    > "$work/said$1" 2>&1 < /dev/null &
}
for ((job = 1; job <= 6; ++job)); do
  [ -z "${CONTROL:-}" ] || { machine 0; sleep 1; }
  for m in 1 2 3; do machine $m; sleep "0.$((100 + RANDOM % 200))"; done
  [ -n "${CONTROL:-}" ] || machine 0
  wait
  [ "$(cat "$work"/said? | grep -c "the sum is 4")" != 4 ] || continue
  cat "$work"/said?
  broken "job $job failed"
done
held "all 6 jobs ran"
