#!/usr/bin/env bash
# Bug: A rank returns with buffer-only sends that the cap on envelopes holds back. Its peer waits for another message of it, and both wait for ever.
# Found by: the developer, while fixing rank-that-returns-early-hangs-the-job-behind-a-buffered-send.
# Promise: docs/contract.md 4: nothing hangs.
# Cause: RankLifecycle::tell_of_last_send tells a machine only behind all the leaver's envelopes.
#   With CONTROL=1 the leaver has sent nothing.
. "$(dirname "$0")/../../lib.sh"
native ../wildcard-waits-behind-a-leavers-send/ranks.cpp
said=$(ORRERY_ENVELOPE_LIMIT=16 timeout -k 3 30 "$orrery" run --machines 2 -- "$work/ranks" named 2>&1 < /dev/null)
[[ $said == *returning* ]] || cannot "$said"
[[ $said != *"still waiting"* ]] || broken "both ranks were still waiting after 8 s"
held "the job ended"
