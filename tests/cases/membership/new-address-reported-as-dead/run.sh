#!/bin/bash
# Bug: A rank of another job is restarted during a harmless cut. A client that never knew the old process is given the successor's address,
#   and sends to it. The send fails with `peer_died`, and the client is told that this peer, which is alive, was lost. The case runs on the
#   simulation, whose seeds 8025726, 8070832 and 8071967 with `--leavers` show it for a rank that left and did not die at all.
# Promise: docs/contract.md 4: "A pause or cut of up to 2 s ... causes no error", and 1: a clean leaver "has not died". types.hpp: an
#   address reaches "one incarnation of an endpoint".
# Cause: The address makes the agent presume the successor (Losses::presume). The stream, which was begun before the restart, then tells of
#   the predecessor. Losses::receive (src/core/endpoint/peer_failures.cpp:68-83) passes over an older incarnation only if it has `left`, and takes
#   any other for a successor of the presumed one.
# Fix: Ignore every member frame of an incarnation that is earlier than the presumed one. The predecessor's envelopes that follow in the
#   stream must then be refused, or kept as a leaver's orphans, and not be put down to the successor. Not tried. With CONTROL=1 the stream
#   begins after the restart.
. "$(dirname "$0")/../../lib.sh"
simulation address.cpp
timeout 90 "$work/address" ${CONTROL:+control} > "$work/log"
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
