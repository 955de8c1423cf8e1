#!/usr/bin/env bash
# Bug: After an earlier burst of 1,000, fi_inject_write to a peer that has closed returns 0 a hundred times in two seconds. Without the burst, the third
#   is refused. The queue does get an error entry, so only a program that doesn't read it is misled.
# Found by: the independent test of the last fixes to the provider, by a model.
# Promise: docs/provider.md: an injection to a peer that has closed is refused "once any earlier operation or injection has run into that".
# Cause: Endpoint::track in src/provider/completions.cpp collects finished requests only when no place is vacant, and the burst has left many.
#   Peers::check_injections sees only buffer-only sends.
# Seen: 3 of 3 runs, and the control in 0 of 1.
#   With CONTROL=1 the burst is of one write.
. "$(dirname "$0")/../../lib.sh"
native inject.c -lfabric
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
burst=1000
[ -z "${CONTROL:-}" ] || burst=1
on 1 timeout 30 "$work/inject" "$work" receiver 2> /dev/null &
said=$(on 0 timeout 30 "$work/inject" "$work" sender $burst)
[[ $said == *"were accepted" ]] || cannot "no verdict: $said"
((${said%% *} < 75)) || broken "$said"
held "$said"
