#!/bin/bash
# Bug: Two hosts are cut apart for 7 s. A libfabric master has inserted its worker, and the worker inserts it after the heal. The master's send fails.
#   The worker's receive from any source neither finishes nor fails, if it was posted before the insertion, or if the master started during the cut.
# Promise: docs/contract.md, 4: an operation "never hangs". docs/mpi.md, The provider: "A receive from any source fails once for a loss". (B12, P8, P27)
# Cause: Peers::take_answer left the loss for the next wildcard, and end_hopeless_receives ended only those that named the peer.
#   And unless the peer had been resumed with, only a receive that named it asked. With CONTROL=1 there is no cut.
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
start 1 early_worker post=any await=go insert=master wait=posted
start 0 master insert=early_worker mark=ready1 await=go send=8
start 1 unaware_worker await=go insert=young_master receive=any
await ready1
cut
start 0 young_master insert=unaware_worker mark=ready2 await=go send=8
await ready2
mend
for name in early_worker master unaware_worker young_master; do await $name.done; echo "$name: $(said $name)"; done
hung=$(cat "$work"/*_worker.said | grep -c nothing)
((hung == 0)) || broken "$hung of 2 receives from any source had neither finished nor failed after 12 s"
held "both receives finished or failed"
