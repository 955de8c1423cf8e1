#!/bin/bash
# Bug: A rank is sent 1,000 messages of 64 KB and then a halo of 16 B, and posts its receives late, as in the incast of docs/memory.md. The
#   halo's receive takes 470 ms at 1 Gbit/s, with a bound of 54, as it waits for the bytes of all the others. Behind 4,000 it takes 200 ms
#   at 10 Gbit/s. If the others are of 300 KB, it takes 1 ms. A message of 9 KB behind a burst of 64 KB is late in the same way, by 2.7
#   times. docs/limits.md doesn't list this. It is also why the simulation's seed 1040874 fails with `--stops`, which was never traced.
# Promise: docs/contract.md 2: "a halo never waits for the bytes of an earlier block", and 5: "twice its wire time plus 50 ms", where
#   each overlapping transfer counts with min(S_j, S).
# Cause: A payload that was declined or left behind, and is of at most 64 KB, is fetched whole in one turn (Transfer::takes_one_turn),
#   and turns are first come (Puller::give_turn, src/core/transfer/puller_turns.cpp:66), in `Route::small` and in `Route::large` alike.
#   That is fair only if all have the same length.
# Fix: Order those two queues by bytes served so far plus length. A trial that let a transfer pass those of over twice its length gave
#   10 ms here, and passed tests/progress.
. "$(dirname "$0")/../../lib.sh"
native fetches.cpp
# The quickest of three runs counts, so that a busy host raises no alarm. Sets `taken` and `bound`, in ms.
measure() {
  : > "$work/times"
  for _ in 1 2 3; do
    timeout 30 "$orrery" run "$@" >> "$work/times" < /dev/null || cannot "the job failed"
    read -r taken bound < <(sort -n "$work/times")
    ((taken > bound)) || break
  done
}
job=(--network ethernet-1 --machines 2 -- "$work/fetches")
measure "${job[@]}" 200 300000 1 16
((taken <= bound)) || cannot "the control took $taken ms, so this host is too busy"
measure "${job[@]}" 1000 65536 1 16
((taken <= bound)) || broken "a halo took $taken ms behind declined payloads, with a bound of $bound"
measure "${job[@]}" 1000 65536 0 9000
((taken <= bound)) || broken "a message of 9 KB took $taken ms behind payloads that were left behind, with a bound of $bound"
held "the last short message took $taken ms, with a bound of $bound"
