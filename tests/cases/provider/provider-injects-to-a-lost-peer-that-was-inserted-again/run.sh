#!/bin/bash
# Bug: A libfabric program has been told that a peer died. It removes the address and inserts it again, as to reconnect. fi_tinject to that
#   peer then returns 0, and the message is lost with no error entry.
# Promise: docs/mpi.md, The provider: "An injection to a peer that is known to be lost is refused". P8: whatever names a lost rank fails for
#   good.
# Cause: The loss is kept for each position, and Peers::try_append makes the new one with none (src/provider/peers.cpp). Only the losses
#   of strangers are applied to later insertions.
# Fix: An address that is inserted again is the same member.
. "$(dirname "$0")/../../lib.sh"
hosts 1
gcc -O1 -w "$here/again.c" -lfabric -o "$work/again" || cannot "again.c does not compile"
said=$(FI_PROVIDER_PATH=$build/lib/libfabric ORRERY_LISTEN=127.0.0.1 on 0 timeout 25 "$work/again" ${CONTROL:+control})
[ "$said" = told ] && held "the injection was refused"
[[ $said == accepted* ]] && broken "the injection to a peer known to be dead was $said"
cannot "$said"
