#!/usr/bin/env bash
# Bug: A message of 4 KB has matched, and its copy waits behind another receive's slow page. Its buffer is made read-only meanwhile. The receive fails with
#   `bad_buffer`, and the message is gone, though its send has succeeded.
# Found by: the independent test of the last fixes to teams and to matching without memory, by a model.
# Kind: lost data
# Takes: a program's slip, and a slow page
# Promise: docs/api.md: "A bad buffer gives `bad_buffer`, and takes no message."
# Cause: Placer::may_wait in src/rank/session/placer.cpp looks at the rights of a buffer of up to 8 KB, and the match is final from then on.
#   Placer::place_next copies later.
# Seen: 2 of 2 runs, on 1eade504 in 1 of 1, and the control in 0 of 1.
#   With CONTROL=1 the buffer goes bad before the message arrives.
. "$(dirname "$0")/../../lib.sh"
((EUID == 0)) || lacks "root, for userfaultfd"
native ranks.cpp
verdict=$(timeout -k 3 40 "$orrery" run --machines 2 -- "$work/ranks" < /dev/null) || cannot "the job failed: $verdict"
[[ $verdict == held:* ]] || broken "${verdict#*: }"
held "${verdict#*: }"
