#!/usr/bin/env bash
# Bug: Under `recover`, one real machine's agent dies while its file can't be run there, as when that machine's disk has gone or Orrery is being installed
#   again. Its launcher stops the job on every machine, although the others are sound and have a spare. The confirmed checkpoint is lost.
# Found by: the independent test of the launcher, by a model.
# Kind: lost data
# Takes: one ordinary fault
# Promise: docs/contract.md: "A confirmed checkpoint is never lost while at most `copies - 1` machines ... fail". docs/recovery.md: a machine whose agent
#   keeps dying is "done without". (T3, T30)
# Cause: src/launch/machine.cpp: `replace_agent` calls `fail` under every policy. `failed-restart-stops-a-team-that-has-a-spare` is the same for a rank.
# Fix: Under `recover`, call `withdraw_from_team` there.
# Seen: 5 of 5 runs, and the control in 0 of 5.
#   With CONTROL=1 the agent's file stays.
. "$(dirname "$0")/../../lib.sh"
native ../../common/shrinking-team/ranks.cpp
hosts 4
for m in 0 1 2 3; do
  mkdir -p "$work/$m/bin" && cp "$orrery" "$orrery-agent" "$work/$m/bin" || cannot "no room for a copy"
  on $m timeout 60 "$work/$m/bin/orrery" run -v --on-failure recover --machines 4 --spare-machines 1 --machine-index $m --meet "$(address 0):7000" -- \
    "$work/ranks" > "$work/log-$m" 2>&1 &
  launcher[m]=$!
done
for _ in {1..1000}; do grep -qs '^saved step 10$' "$work/log-0" && break; sleep 0.02; done
[ -n "${CONTROL:-}" ] || rm "$work/1/bin/orrery-agent"
kill -KILL "$(sed -n 's/.*agent of machine 1 is process \([0-9]*\) .*/\1/p' "$work/log-1")" || cannot "the job did not start"
wait "${launcher[0]}"
status=$?
grep -v 'is process\|^saved' "$work/log-0"
((status == 0)) || broken "the job ended with $status when it had $(grep '^saved' "$work/log-0" | tail -1) of 30, with three sound machines"
held "the team finished"
