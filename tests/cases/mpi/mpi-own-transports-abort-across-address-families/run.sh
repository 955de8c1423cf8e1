#!/bin/bash
# Bug: Two hosts each have IPv4 and IPv6, and reach each other by both. They meet over IPv6, and one has `--listen eth0`, which gives its agent the IPv4
#   address. Native jobs now work like that, but MPI on Open MPI's transports aborts in its first collective: the processes are "unable to reach each other".
# Found by: the independent test of the fixes to the launcher, by a model.
# Promise: docs/running.md: "`--listen HOST[:PORT]` or `--listen INTERFACE` chooses another", as long as machines "reach each other at their own addresses".
# Cause: select_tcp_interface in src/launch/mpi/open_mpi.cpp turns off, on each machine, the family that its own agent doesn't have. The fix of
#   machines-of-two-address-families-lose-each-other covers only the agents' datagrams.
# Seen: 4 of 4 runs. The control, without --listen: 0 of 2. At 1eade504: 2 of 2.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../../common/sum/sum.c
hosts 2
for m in 0 1; do on $m ip address add "fd00::$((m + 1))/64" dev eth0 nodad || cannot "no IPv6"; done
machine() {
  on "$1" timeout -k 2 20 "$orrery" run --machines 2 --machine-index "$@" --meet '[fd00::1]:7000' --mpi-transport open-mpi -- "$work/sum" \
    > "$work/said$1" 2>&1 < /dev/null &
}
listen=(--listen eth0)
[ -z "${CONTROL:-}" ] || listen=()
machine 0
machine 1 "${listen[@]}"
wait
! grep -q "unable to reach each other" "$work"/said? || broken "Open MPI's processes could not reach each other"
[ "$(cat "$work"/said? | grep -c "the sum is 2")" = 2 ] || broken "the job failed: $(tail -1 "$work/said0")"
held "both ranks have the sum"
