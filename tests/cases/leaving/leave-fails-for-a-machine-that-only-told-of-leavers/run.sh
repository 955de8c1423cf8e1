#!/bin/bash
# Bug: On a host that a master has never had a link to, one endpoint leaves and another dies. The master posts a receive and leaves,
#   and that leave fails with `peer_unreachable`.
# Promise: docs/api.md, Leaving: "A machine of another job that was never reached does not count".
# Cause: Believing the datagram about the leaver made its machine pass for one that had been reached.
#   With CONTROL=1 the worker does not know the master, so there is no such datagram.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 2

on 0 timeout 60 "$work/case" "$work" master > "$work/said" &
on 1 timeout 60 "$work/case" "$work" worker ${CONTROL:+unannounced} || cannot "the worker could not leave"
for _ in {1..600}; do [ -z "$(processes_on 1)" ] && break; sleep 0.05; done
touch "$work/go"
wait $! || cannot "the master did not end"
grep -qx "leave: success" "$work/said" || broken "the master had reached no machine, and yet said \"$(cat "$work/said")\""
held "the leave succeeded"
