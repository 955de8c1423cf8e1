#!/usr/bin/env bash
# Guards against: Most kernels give a UDP socket 208 KB where an agent asks for 4 MB, and the hosts that run these cases may not. So this is
#   mass-failure-starts-a-storm with that cap, which a preloaded library applies to each request. It takes the same variables.
# Promise: Promise 4: "Peers that were not involved carry on throughout", and every survivor knows within 5 s.
. "$(dirname "$0")/../../lib.sh"
native cap.c -shared -fPIC -Wl,--as-needed
LD_PRELOAD=$work/cap timeout 60 "$orrery" doctor | grep 'heartbeats.* 208 KB' || cannot "the doctor doesn't see the cap"
CASE_PROGRAMS=${CASE_PROGRAMS:+$CASE_PROGRAMS/../mass-failure-starts-a-storm} LD_PRELOAD=$work/cap bash "$here/../mass-failure-starts-a-storm/run.sh" "$checkout"
