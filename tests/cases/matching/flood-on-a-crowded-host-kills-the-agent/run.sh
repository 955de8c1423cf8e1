#!/usr/bin/env bash
# Bug: Datagrams come faster than an agent on a crowded host can read them. Its ranks kill it as frozen, and the job ends with 137.
# Promise: docs/contract.md: "Bad input from one rank or peer fails that party only."
# Cause: The agent reads up to 4,096 datagrams in one go, however long that takes, and doesn't pulse meanwhile. With CONTROL=1 there is no flood.
. "$(dirname "$0")/../../lib.sh"
native ../../common/two-barriers/ranks.cpp
native crowd.c -shared -fPIC -Wl,--as-needed
LD_PRELOAD=$work/crowd "$orrery" run --verbose --ranks-per-machine 2 -- "$work/ranks" "$work/enough" < /dev/null > "$work/job" 2>&1 &
launcher=$!
ready() { [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = 2 ]; }
for _ in {1..600}; do ready && break; sleep 0.05; done
ready || cannot "the job did not start"
port=$(sed -n 's/.*agent of machine 0 is process .* at 127.0.0.1://p' "$work/job")
[ -n "${CONTROL:-}" ] || python3 - "$port" << 'END' || cannot "there was no flood"
import socket, sys, time
stranger, end = socket.socket(type=socket.SOCK_DGRAM), time.monotonic() + 6
while time.monotonic() < end:
    for _ in range(50):
        stranger.sendto(bytes(100), ("127.0.0.1", int(sys.argv[1])))
    time.sleep(0.01)
END
touch "$work/enough"
wait $launcher
status=$?
grep 'killed\|exited' "$work/job"
((status == 0)) || broken "the job ended with $status"
held "the job ended with 0"
