#!/bin/bash
# Bug: A rank keeps reads of over 64 KB posted with a key that has been withdrawn, and gets bad_key for each, as it should. The two agents
#   reset their connection after 1, 2, 4 and 8 s of that, and after 15 s they give each other up. Every rank of both machines then gets
#   peer_unreachable, although no fault has happened, and whatever they had under way is lost.
#   The case uses the profile long-haul, so that some read is always outstanding.
#   Without a profile it showed in one run of two. One slice that does arrive from that machine starts the 15 s again.
# Promise: contract.md: "Bad input from one rank or peer fails that party only", and "A key that is forged, withdrawn, ... gives an error and
#   touches nothing". api.md, of bad_key: "Nothing else is harmed."
# Cause: src/core/transfer/puller.cpp:43-61 and 77-92. Puller::tick counts a stall while slices are outstanding on lanes, and only
#   Puller::landed (line 71) ends it. A slice that is refused by a data frame is an answer too, but does not end the stall.
# Fix: A refusal must not count as a stall, but must not hide dead lanes either. So time the oldest slice that is outstanding, across
#   reconnections. The simpler `route.stall = {}` at a refusal in Puller::receive was tried, and makes this case pass.
# Control: `run.sh CHECKOUT control` leaves the key valid, and passes.
. "$(dirname "$0")/../../lib.sh"
native refused.cpp
timeout 90 "$orrery" run --machines 2 --ranks-per-machine 2 --network long-haul --on-failure continue -- "$work/refused" "${2:-}" > "$work/out" 2>&1
cat "$work/out"
grep -q '^BYSTANDER' "$work/out" && broken "$(grep -c '^BYSTANDER' "$work/out") bystanders lost a live peer, because another rank's reads had a withdrawn key"
[ "$(grep -c 'was not harmed' "$work/out")" = 2 ] || cannot "the job did not run to its end"
held "2 bystanders traded messages for 24 s beside the reads"
