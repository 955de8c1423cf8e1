#!/usr/bin/env bash
# Bug: Two working machines and a spare one. The path between machine 0 and the spare fails for good, and the team works on and confirms checkpoints. Later the
#   rank on machine 1 is killed, and restarted at once. Machines 0 and 1 are sound, connected, and have every shard, yet no generation comes. The team ends with
#   `no_quorum`, and its checkpoint is gone. If the spare is cut off from both machines, which is the worse fault, the team outlives the same kill.
# Found by: the independent test of the operator's tools, by a model. Random runs hit it 3 times in 100, with 1 to 3 ranks a machine and one-way cuts too.
# Kind: lost data
# Takes: a lasting cut between two of three machines, and at any later time one killed rank
# Promise: docs/contract.md, Teams: "A lasting cut between two machines ... ends in a working job, if enough processes remain without one of the two", and only one
#   process fails between two confirmations. (T4, T3) The table in docs/recovery.md can be read to allow `no_quorum` here, as rank 0 reaches the spare only through
#   a process that is no member. But it is the team itself that has kept that spare as a voter.
# Cause: The spare stays a member, as its promise came through rank 1, so the next view needs its vote. The prepare phase can get that through the
#   restarted rank 1. But Proposer::propose begins the accept phase with the voters only, and Sweep::ask_through_relays uses only those that have answered in
#   the same sweep. So the accept has no relay, and every ballot fails.
#   With CONTROL=1 the spare is cut off from machine 1 too. With CONTROL=whole there is no cut.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 3
for m in 0 1 2; do
  on $m "$orrery" run --on-failure recover --machines 3 --spare-machines 1 --machine-index $m --meet "$(address 0):7000" -- \
    "$work/ranks" "$work/end" > "$work/log-$m" 2>&1 < /dev/null &
done
await() { until grep -qsE "$1" "$work/log-0"; do ((SECONDS < $2)) || return 1; sleep 0.1; done; }
await confirmed 20 || cannot "the team did not start"
[ "${CONTROL:-}" = whole ] || sever 0 2
[ "${CONTROL:-}" != 1 ] || sever 1 2
sleep 9
before=$(grep -c confirmed "$work/log-0")
sleep 1
(($(grep -c confirmed "$work/log-0") > before + 2)) || cannot "the team does not work after the cut"
grep confirmed "$work/log-1" | tail -1
kill -KILL "$(sed -n 's/^process \([0-9]*\),.*/\1/p' "$work/log-1" | tail -1)" || cannot "rank 1 was not found"
sleep 0.5
touch "$work/end"
await '^(finished|gave up)' 58 || cannot "the team has neither finished nor given up"
grep -hv confirmed "$work"/log-?
grep -q '^finished' "$work/log-0" || broken "one killed rank ended a team whose two working machines are sound and connected"
held "the team finished"
