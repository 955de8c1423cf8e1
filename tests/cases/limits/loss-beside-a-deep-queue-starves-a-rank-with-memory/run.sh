#!/usr/bin/env bash
# Bug: A rank under `ulimit -v` has 48 MB to spare, and keeps 300,000 messages of a live peer. Another peer dies, of which it keeps one message. The rank never hears
#   of the death, and from then on none of its sends finishes and no message reaches it, though its heap works and its reserve is untouched. 1eade504 holds.
# Found by: the independent test of the fixes to matching, by a model.
# Kind: hang
# Takes: one ordinary fault, under a limit on address space
# Promise: Promise 4: an operation that needs a lost peer fails within 5 s, and those between live peers go on. docs/memory.md, "When the heap is empty": with under a
#   third of the reserve used, the rank "works as usual".
# Cause: src/core/match/matcher.cpp, `Matcher::memory_for_rare`: it asks for 224 B for each kept message of all peers, if the lost one has any. That is 67 MB here, to
#   move one envelope. `reserve::could_allocate` wants that from the reserve or the heap alone, so `ReportReader::finds_memory` starves the reader.
#   `ReportReader::review_memory` goes on asking for the first `bytes_awaited_`, so receiving the kept messages doesn't lower the demand either.
# Fix: Count only the messages of the peers that the round of news is about, and work the demand out again at each review.
# Seen: 4 of 4 runs, and the control in 0 of 1.
# With CONTROL=1 the rank has 400 MB to spare.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
output=$(timeout -k 3 40 "$orrery" run --machines 3 -- "$work/ranks" 2>&1 < /dev/null)
verdict=$(grep -E '^(sound|stuck):' <<< "$output")
case $verdict in
  sound:*) held "$verdict" ;;
  stuck:*) broken "$verdict" ;;
esac
cannot "$output"
