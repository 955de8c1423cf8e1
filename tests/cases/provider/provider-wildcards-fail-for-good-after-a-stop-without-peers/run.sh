#!/bin/bash
# Bug: A process whose endpoint has FI_RMA is stopped for 5 s before it has any peer. Afterwards a new process meets it and sends five messages, which all
#   succeed. Every receive from any source then fails with FI_ENETDOWN, though its message is there. At 1eade504 all five succeeded.
# Found by: the independent test of the fixes to the provider, by a model.
# Kind: false error
# Takes: one fault
# Promise: docs/provider.md: "A receive from any source fails once for a loss". No peer of this endpoint was ever lost.
# Cause: The provider's own wildcard, in NoticeReader, fails for the stop. Peers::acknowledge_silently in src/provider/peers.cpp then sets `lasting_loss_`
#   even for a loss that names no member, and nothing ever clears that.
# Fix: Keep a lasting loss only if it is of a member, and drop it where `take_return` drops the others.
# Seen: 4 of 4 runs. The control, without the stop: 0 of 2. At 1eade504: 0 of 2. Without FI_RMA: 0 of 1.
. "$(dirname "$0")/../../lib.sh"
native wildcards.c -lfabric
hosts 1
export FI_PROVIDER_PATH=$build/lib/libfabric
on 0 timeout 40 sh -c 'echo $$ > "$1/id"; exec "$0" "$1" receiver' "$work/wildcards" "$work" > "$work/said" &
timeout 10 sh -c 'until [ -e "$0" ]; do sleep 0.05; done' "$work/open" || cannot "the endpoint did not open"
if [ -z "${CONTROL:-}" ]; then
  kill -STOP "$(cat "$work/id")"
  sleep 5
  kill -CONT "$(cat "$work/id")"
fi
sleep 1
touch "$work/go"
on 0 timeout 30 "$work/wildcards" "$work" sender || cannot "the sender failed"
wait
said=$(cat "$work/said")
[[ $said == *"errors 0 0 0 0 0" ]] || broken "$said"
held "$said"
