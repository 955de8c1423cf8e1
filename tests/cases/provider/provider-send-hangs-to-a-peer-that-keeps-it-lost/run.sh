#!/bin/bash
# Bug: Two hosts are cut apart for 7 s. Of two libfabric processes, only one has inserted the other by then. The other inserts it after the heal.
#   Its small send succeeds and is never delivered. Its large send, and its receive that names the peer, neither finish nor fail.
# Promise: docs/contract.md, 4: an operation "never hangs". docs/mpi.md, The provider. (B12, B13, P7, P8)
# Cause: Peers::take_return in src/provider/peers.cpp resumed with a stranger, while the stranger kept this endpoint as a lost member for good.
#   Nothing told the side that had resumed, nor one that had never lost the other. With CUT=1, which loses nobody, all pairs talk.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 -w "$here/talk.c" -lfabric -o "$work/talk" || cannot "talk.c does not compile"
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
await() { for _ in {1..1200}; do [ -s "$work/$1" ] && return; sleep 0.05; done; cannot "no $1"; }
start() { on "$1" "$work/talk" "$work" "${@:2}" "mark=$2.done" > "$work/$2.said" & await "$2"; }
said() { paste -sd, "$work/$1.said"; }

# These two give the hosts a link.
start 0 first receive=any; start 1 second insert=first send=8; await first.done
start 1 small await=go insert=small_server send=8
start 0 small_server insert=small mark=ready1 await=go receive=any receive=any
start 1 large await=go insert=large_server send=4000000
start 0 large_server insert=large mark=ready2 await=go receive=any receive=any
start 1 worker await=go insert=master receive=named
start 0 master insert=worker mark=ready3 await=go send=8
await ready1; await ready2; await ready3
start 1 unaware_sender await=go insert=young_server send=4000000
start 1 unaware_worker await=go insert=young_master receive=named
sever 0 1; sleep "${CUT:-7}"
# The other host hears of these only after the heal, so it never loses them.
start 0 young_server insert=unaware_sender mark=ready4 await=go receive=any
start 0 young_master insert=unaware_worker mark=ready5 await=go send=8
await ready4; await ready5
heal; sleep 4
# Once these have talked, both hosts have heard of the returns.
start 0 third receive=any; start 1 fourth insert=third send=8; await third.done
[ "$(said third)" = "receive=any: success" ] || cannot "a pair that began after the heal could not talk"
touch "$work/go"
for name in small small_server large large_server worker master unaware_sender unaware_worker; do await $name.done; echo "$name: $(said $name)"; done
hung=$(cat "$work"/{large,worker,unaware_sender,unaware_worker}.said | grep -c nothing)
((hung == 0)) || broken "$hung of 4 operations had neither finished nor failed after 12 s"
[[ $(said small) == *success* && $(said small_server) != *success* ]] && broken "a send after the heal succeeded, and was never delivered"
held "every operation finished or failed"
