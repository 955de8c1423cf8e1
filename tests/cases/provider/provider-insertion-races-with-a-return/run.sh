#!/bin/bash
# Bug: Two hosts are cut apart for 7 s. A libfabric process is within fi_av_insert of a lost stranger when that returns and sends to it,
#   or posts a receive that names it. That operation neither finishes nor fails.
#   And fi_av_insert of a stranger that has returned takes seconds if that one's machine is paused.
# Promise: docs/contract.md, 4: an operation "never hangs", and "Peers that were not involved carry on throughout".
# Cause: The provider and its agent each judged at a moment of their own whether the peer was a stranger. Peers::ask_resumed_members waited.
# Fix: The agent's judgement at the return holds for both. Only an injection needs the answer, and says "try again" until then.
. "$(dirname "$0")/../../lib.sh"
gcc -O1 -w -rdynamic "$here/talk.c" -lfabric -o "$work/talk" || cannot "talk.c does not compile"
hosts 2
export FI_PROVIDER_PATH=$build/lib/libfabric
await() { for _ in {1..1200}; do [ -s "$work/$1" ] && return; sleep 0.05; done; cannot "no $1"; }
start() { on "$1" "$work/talk" "$work" "${@:2}" "mark=$2.done" > "$work/$2.said" & await "$2"; }
said() { paste -sd, "$work/$1.said"; }

# These two give the hosts a link.
start 0 first receive=any; start 1 second insert=first send=8; await first.done
start 1 large await=go insert=server mark=posting1 send=4000000
LINGER=finish start 0 server await=cut insert=server insert=large receive=any
start 1 worker await=go insert=master mark=posting2 receive=named
LINGER=finish start 0 master await=cut insert=master insert=worker send=8
start 1 injector await=go insert=keeper send=1
start 0 keeper insert=injector mark=ready
start 0 sleeper
start 1 latecomer await=paused insert=sleeper
await ready
sever 0 1; sleep 7
touch "$work/cut"; await lingering; sleep 0.5
heal; sleep 4
# Once these have talked, both hosts have heard of the returns.
start 0 third receive=any; start 1 fourth insert=third send=8; await third.done
[ "$(said third)" = "receive=any: success" ] || cannot "a pair that began after the heal could not talk"
touch "$work/go"; await posting1; await posting2; sleep 0.5
touch "$work/finish"
for name in large server worker master injector; do await $name.done; echo "$name: $(said $name)"; done
kill -STOP $(processes_on 0)
touch "$work/paused"; await latecomer.done; echo "latecomer: $(said latecomer)"
hung=$(cat "$work"/{large,worker}.said | grep -c nothing)
((hung == 0)) || broken "$hung of 2 operations had neither finished nor failed after 12 s"
[[ $(said injector) == *error ]] || broken "an injection was taken for a peer that keeps its sender lost"
[ -z "$(said latecomer)" ] || broken "beside a paused machine, $(said latecomer)"
held "every operation finished or failed, and no insertion waited for a peer"
