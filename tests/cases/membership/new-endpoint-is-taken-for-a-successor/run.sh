#!/bin/bash
# Bug: A machine that had a further endpoint crashes and rejoins, and rank 0 acknowledges every event. Later a rank there opens a new endpoint,
#   and hands over its address. The first send to it fails with `peer_returned`, as if it were the successor of the old one. The control
#   stops after the send to the first endpoint.
# Promise: docs/api.md: `Endpoint::open` gives "A further endpoint, with its own address". types.hpp: an address is "All that is needed, beside
#   the job's secret, to reach one incarnation of an endpoint", and `peer_returned` means that "The peer is back".
cannot() { echo "cannot run: $1"; exit 2; }
lacks() { echo "the host lacks: $1"; exit 77; }
[ -n "${INSIDE:-}" ] || { unshare -npf true 2> /dev/null || lacks "root"; INSIDE=1 exec unshare -npf --mount-proc --kill-child "$0" "$@"; }
here=$(dirname "$(realpath "$0")") tree=$(realpath "$1")
build=$tree/build/${CASE_PRESET:-release} work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT  # What was started ends with this PID namespace.
cd "$work" && mount -t tmpfs none /dev/shm && ip link set lo up || cannot "no namespace"
g++ -std=c++20 "$here/case.cpp" -o case -I"$tree/include" -L"$build/lib" -lorrery -Wl,-rpath,"$build/lib" || cannot "it does not compile"
await() { for _ in $(seq 6000); do [ -e "$1" ] && return; sleep 0.01; done; cannot "no $1: $(cat log)"; }

export ORRERY_SECRET=$(head -c 16 /dev/urandom | base64)
run="$build/bin/orrery run --bind none --on-failure continue" meet="--machines 2 --meet 127.0.0.1:7000"
$run $meet --machine-index 0 --listen 127.0.0.1:7100 -- ./case >> log 2>&1 &
unshare -pf --mount-proc --kill-child $run $meet --machine-index 1 --listen 127.0.0.1:7101 -- ./case >> log 2>&1 &
doomed=$!
await first
disown $doomed; kill -9 $doomed
sleep 0.5
$run --machine-index 1 --rejoin 127.0.0.1:7100 --listen 127.0.0.1:7102 -- ./case >> log 2>&1 &
await outcome
disown -a
[ "$(cat first)" = sent ] && [ "$(cat outcome)" != "cannot run" ] || cannot "$(cat first outcome)"
[ "$(cat outcome)" = sent ] && echo "held: the first send to a new endpoint succeeded" && exit 0
echo "BROKEN: the first send to a new endpoint: $(cat outcome)"
exit 1
