#!/bin/bash
# Bug: A machine crashes and rejoins at another port, during a harmless cut that keeps machine 0 from meeting it. Rank 0 is given the new
#   rank's address by other means. `Endpoint::group` and `Group::add` refuse that address with `peer_died`, though its process is alive.
#   In the control the group is made after the cut.
# Promise: docs/api.md: "Making a group is local". docs/contract.md 4: "A pause or cut of up to 2 s ... causes no error". types.hpp: an
#   address is "All that is needed, beside the job's secret, to reach one incarnation of an endpoint".
cannot() { echo "cannot run: $1"; exit 2; }
lacks() { echo "the host lacks: $1"; exit 77; }
[ -n "${INSIDE:-}" ] || { unshare -npf true 2> /dev/null || lacks "root"; INSIDE=1 exec unshare -npf --mount-proc --kill-child "$0" "$@"; }
here=$(dirname "$(realpath "$0")") tree=$(realpath "$1")
build=$tree/build/${CASE_PRESET:-release} work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT  # What was started ends with this PID namespace.
cd "$work" && mount -t tmpfs none /dev/shm || cannot "no scratch space"
g++ -std=c++20 "$here/case.cpp" -o case -I"$tree/include" -L"$build/lib" -lorrery -Wl,-rpath,"$build/lib" || cannot "it does not compile"
await() { for _ in $(seq 3000); do [ -e "$1" ] && return; sleep 0.01; done; cannot "no $1: $(cat log)"; }

unshare -n sh -c 'touch apart; exec sleep 600' &
apart=$!
await apart
ip link set lo up && ip link add near type veth peer name far netns $apart && ip addr add 10.9.0.1/24 dev near && ip link set near up &&
  nsenter -t $apart -n sh -c 'ip link set lo up && ip addr add 10.9.0.2/24 dev far && ip link set far up' || cannot "no network"
export ORRERY_SECRET=$(head -c 16 /dev/urandom | base64)
run="$build/bin/orrery run --bind none --on-failure continue" meet="--machines 3 --meet 10.9.0.2:7000"
nsenter -t $apart -n $run $meet --machine-index 0 --listen 10.9.0.2:7100 -- ./case >> log 2>&1 &
$run $meet --machine-index 1 --listen 10.9.0.1:7101 -- ./case >> log 2>&1 &
unshare -pf --mount-proc --kill-child $run $meet --machine-index 2 --listen 10.9.0.1:7102 -- ./case >> log 2>&1 &
doomed=$!
await joined-0; await joined-1; await joined-2
sleep 1
disown $doomed; kill -9 $doomed
sleep 0.5
nft -f - <<< 'table inet cut { chain in { type filter hook input priority 0; iif near drop; }; chain out { type filter hook output priority 0; oif near drop; }; }' || lacks "nftables"
$run --machine-index 2 --rejoin 10.9.0.1:7101 --listen 10.9.0.1:7103 -- ./case >> log 2>&1 &
sleep 1.5
nft delete table inet cut
await outcome
disown -a
[ "$(cat outcome)" = made ] && echo "held: the group was made" && exit 0
echo "BROKEN: the address of a live rank was refused: $(cat outcome)"
exit 1
