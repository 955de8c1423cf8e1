#!/usr/bin/env bash
# Bug: A server has made a group with each of 16,480 short jobs. A further client runs on while the server's agent is replaced. It is reported `lost`
#   with an incarnation that is not its own, and then `restarted`, though it never was. It takes about two minutes.
# Promise: types.hpp: `resumed` is the same incarnation, `restarted` a successor. (A38)
# Cause: The Sweeper gives an old client's name to the new one, but PeerLog::acquaint (src/rank/session/peer_log.cpp:20) keeps the entry that it has for that name,
#   and PeerLog::correct judges by it. With CONTROL=1 there are 400 jobs, so no name is used again.
. "$(dirname "$0")/../../lib.sh"
native clients.cpp
cd "$work"
hosts 1
ip -n "$net-0" route add default dev eth0
on 0 "$orrery" run --on-failure continue -- ./clients server > server.log 2>&1 < /dev/null &
server=$!
for _ in {1..200}; do [ -e ready ] && break; sleep 0.05; done
[ -e ready ] || cannot "the server did not start"
clients=()
for _ in {1..8}; do on 0 ./clients $([ -n "${CONTROL:-}" ] && echo 50 || echo 2060) & clients+=($!); done
wait "${clients[@]}"
((SECONDS > 45)) || sleep $((45 - SECONDS))
sleep 3
on 0 ./clients last
cat server.log
grep -q '^client: res' server.log || cannot "the last client did not return"
grep -q 'restarted\|ANOTHER' server.log && broken "a client that ran throughout was reported as restarted, or with another's incarnation"
held "the client was lost and resumed, with its own incarnation"
