#!/usr/bin/env bash
# Bug: A machine of a job crashes. Another user of its host, who has no secret and sees none of the traffic of the job, binds the port that
#   has come free. A live agent dials it again and takes that user for the dead machine. A receive then succeeds with bytes that the user
#   made up, the user reads a message of the job, and the send to the dead rank reports success. Whoever takes over the address of a dead
#   host can do the same.
# Promise: docs/security.md: "Someone who poses as an agent or as the meeting point: The dialler checks the acceptor's proof before it says
#   who it is." docs/contract.md: "Only members of the job, holding its secret, can talk to an agent", and promises 1 and 4.
# Cause: src/os/handshake.cpp:62 and 68. The proof of the acceptor covers only the two openings, and every agent gives one to any
#   caller. The impostor hands the opening of the dialler to the listener of that same agent, and hands the answer back. Nothing after
#   that is authenticated. Bulk lanes, `orrery status` and `--rejoin` dial with the same handshake.
# Fix: Let the proof of the acceptor cover who it is (its incarnation, or its card), and have the dialler compare that with the agent that it
#   wanted. For a dial by address alone, cover the address. A trial patch that covered the dialled address made the case pass, but that
#   alone would break behind NAT. With CONTROL=1 the impostor does not relay, and the case passes too.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 1
unset ORRERY_SECRET
on 0 timeout 40 "$orrery" run --machines 2 --on-failure continue -v -- "$work/ranks" "$work/crashed" > "$work/job" 2>&1 &
job=$!
for _ in {1..200}; do [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = 2 ] && break; sleep 0.05; done
for m in 0 1; do
  read -r "agent[$m]" "port[$m]" < <(sed -n "s/.*agent of machine $m is process \([0-9]*\) at .*:\([0-9]*\)$/\1 \2/p" "$work/job")
done
[ -n "${port[0]}" ] && [ -n "${port[1]}" ] || cannot "the job did not start"

# Only one of two agents dials. The other one's machine crashes.
dead=0
on 0 ss -Htn state established "sport = :${port[1]}" | grep -q . && dead=1
on 0 timeout 20 setpriv --reuid 65534 --regid 65534 --clear-groups \
  /usr/bin/python3 - "${port[dead]}" "${port[1 - dead]}" ${CONTROL:+no-relay} < "$here/impostor.py" > "$work/impostor" 2>&1 &
impostor=$!
for _ in {1..100}; do grep -q waiting "$work/impostor" && break; sleep 0.05; done
machine=$(ps -o ppid= -p "${agent[dead]}" | xargs)
processes_on 0 | grep -qx "$machine" || cannot "the agent's parent is not a process of this job"
kill -KILL "$machine"
sleep 0.1
touch "$work/crashed"
wait $job $impostor

grep -hv -e '^ready' -e ' is process ' -e '^waiting' -e '^dialled' "$work/job" "$work/impostor"
grep -q '^send to the dead rank' "$work/job" || cannot "the survivor did not finish"
count=$(cat "$work/job" "$work/impostor" | grep -c -e SUCCEEDED -e READ)
((count == 0)) || broken "$count of 3 (a forged message, a leaked message, a false success) by a user without the secret"
grep -q BELIEVED "$work/impostor" && broken "the agent took its own answer for the dead machine's, and went on"
grep -q '^dialled' "$work/impostor" || cannot "the impostor was never dialled"
held "the impostor got nothing, and both operations failed"
