#!/bin/bash
# Bug: Two hosts are cut apart for 7 s. A libfabric server starts during the cut and inserts its client, which inserts it after the heal.
#   All the client's injections are accepted, for good, and none is delivered. That is so even after a send of its own to that server has failed.
# Promise: docs/mpi.md, The provider: "If only one side keeps the other lost, the other's sends to it fail", and "An injection to a peer that is known to be lost is refused". (B12, P8, P27)
# Cause: Only Peers::take_answer marks a member as keeping this endpoint lost, and no send or injection asked.
#   With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 -w "$cases/common/fabric/talk.c" -lfabric -o "$work/talk" || cannot "talk.c does not compile"
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
await() { for _ in {1..1200}; do [ -s "$work/$1" ] && return; sleep 0.05; done; cannot "no $1"; }
start() { on "$1" "$work/talk" "$work" "${@:2}" "mark=$2.done" > "$work/$2.said" & await "$2"; }
said() { paste -sd, "$work/$1.said"; }
cut() { [ "${CONTROL:-}" ] || { sever 0 1; sleep 7; }; }
# Once these have talked, both hosts have heard of the returns.
mend() {
  [ "${CONTROL:-}" ] || { heal; sleep 4; }
  start 0 third receive=any; start 1 fourth insert=third send=8; await third.done
  [ "$(said third)" = "receive=any: success" ] || cannot "a pair that began after the heal could not talk"
  touch "$work/go"
}

# These two give the hosts a link.
start 0 first receive=any; start 1 second insert=first send=8; await first.done
start 1 client await=go insert=server jab=70
start 1 warned_client await=go insert=other_server send=8 jab=70
cut
start 0 server insert=client mark=ready1 await=go receive=any receive=any
start 0 other_server insert=warned_client mark=ready2 await=go receive=any receive=any
await ready1; await ready2
mend
for name in client server warned_client other_server; do await $name.done; echo "$name: $(said $name)"; done
[[ $(said warned_client) == *error*"70 accepted" ]] && broken "after a send had failed, 70 of 70 injections to that peer were accepted, over 7 s"
[[ $(said client) == *"70 accepted" && $(said server) != *success* ]] && broken "70 of 70 injections were accepted, over 7 s, and none was delivered"
held "the injections were delivered or refused"
