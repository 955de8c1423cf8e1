#!/usr/bin/env bash
# Bug: A rank's heap is empty for two seconds, while its neighbour sends it empty messages in thousands of new contexts. It loses all of them and its agent,
#   though their sends have succeeded and nothing has died.
# Found by: the independent test of the last fixes to teams and to matching without memory, by a model.
# Kind: lost data
# Takes: an empty heap, thousands of new contexts, and `ulimit -d` of 128 MB, which leaves a reserve of 8 MB. One run each held with 256 MB and with no such
#   limit.
# Promise: docs/memory.md: "A message that has been acknowledged is not lost for want of memory."
# Cause: ReportReader::finds_memory is asked once for a notice, but PairReceiver::read and drain_and_remove (src/core/bypass/pair_receiver.cpp) then take a
#   whole ring. The matcher throws `bad_alloc`, and ReportReader::give_up ends it.
# Seen: 2 of 2 runs, on 1eade504 in 1 of 1, and the control in 0 of 1.
#   With CONTROL=1 all messages are in one context.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
MALLOC_ARENA_MAX=1 timeout -k 3 40 "$orrery" run --machines 1 --ranks-per-machine 2 -- "$work/ranks" > "$work/said" 2>&1 < /dev/null
sent=$(awk '$1 == "sent" {print $2}' "$work/said")
received=$(awk '$1 == "received" {print $2}' "$work/said")
[[ $sent && $received ]] || cannot "the job did not finish: $(tail -n 3 "$work/said")"
losses=$(awk '$1 == "lost" {print $2}' "$work/said" | sort -u | paste -sd' ')
((received >= sent)) || broken "$sent sends succeeded, but $received messages could be received; the events said: $losses"
held "all $sent messages were received"
