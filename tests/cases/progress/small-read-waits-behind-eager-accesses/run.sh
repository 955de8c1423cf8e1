#!/bin/bash
# Bug: One rank posts 1,000 remote reads or writes of 64 KB. A read of 256 B by ANOTHER rank of its machine, from another rank of the
#   target's machine, then waits for all 64 MB: 550 ms at 1 Gbit/s, with a bound of 58. Behind 4,000 it takes 250 ms at 10 Gbit/s, and
#   behind 8,000 over 400 ms on plain loopback. If the others are one byte longer, it takes 1 ms. docs/limits.md doesn't list this.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms", where each overlapping transfer
#   counts with min(S_j, S). By promise 3, one-sided operations are unordered, so nothing needs this wait.
# Cause: Reads and writes of up to 64 KB always go eagerly (src/core/commands.cpp:146), and those of all ranks towards one machine share
#   one first-come line (Outbox::line_of, src/core/message/sender.cpp:132). Unlike messages, they never leave their payloads behind.
#   Atomics, and the operations that end a failed collective, wait in that line too.
# Fix: Let that line serve the operation that would end first if all shared the link: order it by bytes served so far plus length. A
#   trial that only put an operation first if it was under half as long as the head gave 2 ms here, and passed tests/progress. Lowering
#   the eager limit is not enough, as 1,000 reads of 8 KB are late too (1.17 in the simulation).
. "$(dirname "$0")/../../lib.sh"
native accesses.cpp
# The quickest of three runs counts, so that a busy host raises no alarm. Sets `taken` and `bound`, in ms.
measure() {
  : > "$work/times"
  for _ in 1 2 3; do
    timeout 30 "$orrery" run "$@" >> "$work/times" < /dev/null || cannot "the job failed"
    read -r taken bound < <(sort -n "$work/times")
    ((taken > bound)) || break
  done
}
job=(--network ethernet-1 --machines 2 --ranks-per-machine 2 -- "$work/accesses")
measure "${job[@]}" read 1000 65537
((taken <= bound)) || cannot "the control took $taken ms, so this host is too busy"
for mode in read write; do
  measure "${job[@]}" $mode 1000 65536
  ((taken <= bound)) || broken "a read of 256 B took $taken ms behind another rank's ${mode}s, with a bound of $bound"
done
held "the small read took $taken ms, with a bound of $bound"
