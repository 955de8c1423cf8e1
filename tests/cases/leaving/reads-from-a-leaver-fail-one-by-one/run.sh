#!/usr/bin/env bash
# Bug: Rank 0 has 100,000 reads of 1 MB outstanding when their owner leaves and exits. They take more than 20 s to fail, and 0.1 s if it is killed instead.
# Promise: docs/api.md: word that a peer has left comes within about 3 s. (A26) Had it crashed, the limit would be 5 s. (B12)
# Cause: Puller::note_left ends only transfers that await an obituary, so each other one is asked for and refused. Puller::settle then walks the whole
#   queue of turns for each. With CONTROL=1 the owner is killed.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
export STAGE=$work
timeout 60 "$orrery" run --pmix off --machines 2 --on-failure continue -- "$work/case" "${READS:-100000}" > "$work/log" 2>&1 < /dev/null
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
