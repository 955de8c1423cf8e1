#!/usr/bin/env bash
# Bug: Sends of 80 KB finish without a receive on an idle link. Those that leave while the receiver's agent pauses for a second wait for their receives for
#   good, with its budget mostly free. So a program that waits for such sends first works until one short pause, and then hangs.
# Found by: the independent test of the last fixes to teams and to matching without memory, by a model.
# Kind: hang
# Takes: one ordinary fault, in a program that counts on buffering above 64 KB
# Promise: docs/protocol-choice.md: on a busy link shorter payloads are fetched too, and "their sends still need no receive". docs/contract.md 4: a pause of
#   up to 2 s is harmless. But docs/api.md allows it: a send "of over 64 KB may wait for its receive".
# Cause: Selector::choose in src/core/message/selector.cpp proposes eager above 64 KB only for StreamLoad::idle, and its fallbacks are not `collectable`.
# Seen: 2 of 2 runs, on 1eade504 in 1 of 1, and the control in 0 of 1.
#   With CONTROL=1 there is no pause.
. "$(dirname "$0")/../../lib.sh"
native halos.cpp
pause=1000
[ -z "${CONTROL:-}" ] || pause=0
said=$(timeout 70 "$orrery" run --machines 2 -- "$work/halos" $pause 50000 < /dev/null) || cannot "the job failed"
[[ $said == *"sends were unfinished"* ]] || cannot "the job gave no verdict"
[[ $said == "0 of"* ]] || broken "$said"
held "$said"
