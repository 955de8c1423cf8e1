#!/bin/bash
# Bug: A rank leaves with a large write unfinished, exits with an error and is restarted. The write fails with `closed`, and the leave succeeds.
#   The target acknowledges the successor, which writes to the same place, with success. If a lane was losing packets meanwhile, here for about
#   0.3 s, the dead incarnation's write lands after that, and a read returns its older bytes. Nobody gets an error or an event for it.
#   Had the rank crashed instead of leaving cleanly, the same write would have been fenced. Needs root, for a network namespace.
# Promise: docs/contract.md 3: "A completed remote read returns data at least as new as the last write the target finished before the read
#   started". There too, a write is finished "once a remote write has completed", and one-sided operations are unordered only "until
#   complete". api.md: leave "cancels the rest". The fence of contract.md 4 is worded for silences only, though the code applies it to
#   deaths too.
# Cause: Losses::succeed_leaver (src/core/endpoint/peer_failures.cpp:127-132) aborts only the reads from a leaver. Its writes keep `failure == none`, so
#   Puller::fence_writes (src/core/transfer/puller.cpp:141-148) doesn't count their slices as stray when the successor appears.
# Fix: Abort every pull from the leaver there, whatever its purpose. That was tried, and makes this case pass, and also
#   receive-hangs-when-a-leaver-is-killed-and-restarted.
# Control: `run.sh CHECKOUT control` has the rank exit without leaving, and passes.
. "$(dirname "$0")/../../lib.sh"
native stale.cpp
hosts 1
on 0 nft -f - <<< 'table inet loss { chain out { type filter hook input priority 0; }; }' || lacks "nftables"
for round in 1 2 3; do
  on 0 nft flush chain inet loss out
  on 0 timeout 30 "$orrery" run --machines 2 --on-failure restart -- "$work/stale" "${2:-}" > "$work/out" 2>&1
  cat "$work/out"
  grep -q 'has written 2' "$work/out" && grep -q 'reads back' "$work/out" || cannot "the job did not run"
  grep -q 'reads back 2' "$work/out" || broken "a dead incarnation's write undid its successor's, in round $round"
done
held "the successor's write stood in 3 rounds of 3"
