#!/bin/bash
# Bug: fi_tinject to a peer that has closed its endpoint returns 0 every time, even after a send to it has failed with FI_ESHUTDOWN. No entry and no call
#   ever tells of those messages, so a program that only injects never learns that its peer is gone. If the peer is killed instead, they are refused.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: wrong answer
# Takes: a program's slip
# Promise: docs/provider.md: "An injection to a peer that is known to be lost is refused" (row P27). That this covers a peer that is known to have closed
#   is implied.
# Cause: Endpoint::inject in src/provider/messages.cpp goes by Peers::loss_of, which knows only events, and a leave gives none. Group::send_buffered leaves
#   the error to a flush, which the provider never makes.
# Fix: Note peer_left in the member when any operation gives it, and have send_buffered refuse a peer that is known to have left.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
native inject.c -lfabric
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
fate=closes
[ -z "${CONTROL:-}" ] || fate=dies
on 1 timeout 30 "$work/inject" "$work" $fate 2> /dev/null &
said=$(on 0 timeout 30 "$work/inject" "$work" sender)
[[ $said == *"of 10 injections"* ]] || cannot "no verdict: $said"
[[ $said == "0 of"* ]] || broken "$said"
held "$said"
