#!/bin/bash
# Bug: Two hosts, on which other libfabric processes have talked, are cut apart for 7 s. A server opens its endpoint during the cut. After the heal,
#   a client that has been idle inserts the server's name and sends its first message. The send succeeds, and the server's receive from any source
#   neither gets the message nor fails. If the server is the older of the two, or as old, the client's sends fail with `peer_returned` for good.
# Promise: docs/contract.md, 4: an operation "never hangs", and "peers that were not involved carry on throughout". 2: "no silent hole". (P7, P8)
# Cause: Losses::lose estranges every endpoint from every known endpoint of the lost machine, and so does an attach while that is lost. The provider
#   never acknowledges a return (Peers::take in src/provider/peers.cpp), not even of a peer that it has never named or heard from.
#   With CUT=1, which loses nobody, all three pairs talk.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 -w "$here/talk.c" -lfabric -o "$work/talk" || cannot "talk.c does not compile"
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
await() { for _ in {1..300}; do [ -s "$1" ] && return; sleep 0.05; done; cannot "no $1"; }
server() { mkdir -p "$work/$1"; on 0 "$work/talk" "$work/$1" receive > "$work/$1/received" & await "$work/$1/receiver"; }
client() { mkdir -p "$work/$1"; on 1 "$work/talk" "$work/$1" send > "$work/$1/sent" & await "$work/$1/sender"; }
outcome() { echo "send: $(paste -sd, "$work/$1/sent"); receive: $(paste -sd, "$work/$1/received")"; }

# These two give the hosts a link.
server others; client others; touch "$work/others/go"; await "$work/others/received"
server idle; client idle; client young_server
sleep 1
sever 0 1; sleep "${CUT:-7}"
server young_server
heal; sleep 4
server control; client control
# Once the control has talked, both hosts have heard of the returns.
for pair in control idle young_server; do touch "$work/$pair/go"; await "$work/$pair/received"; await "$work/$pair/sent"; echo "$pair: $(outcome $pair)"; done
good="send: success; receive: success"
[ "$(outcome control)" = "$good" ] || cannot "a pair that began after the heal could not talk"
[ "$(outcome young_server)" = "send: success; receive: nothing" ] && broken "a send succeeded, and its receive had neither the message nor an error after 10 s"
[ "$(outcome young_server)" = "$good" ] && [ "$(outcome idle)" = "$good" ] || broken "a first contact failed 4 s after the heal"
held "all three pairs talked after the heal"
