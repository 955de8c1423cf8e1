#!/bin/bash
# Bug: Eight ranks of a machine each send 1,900 messages of 4 KB and then a halo of 16 B, to receives that are already posted. At 1 Gbit/s
#   the halo takes 500 ms, with a bound of 86. docs/limits.md gives 67 ms for this, but that is for one receiving rank, and each further
#   one adds as much. Larkspur's own 3,000 halos of 740 B for each rank give 180 ms of 106. Behind messages of 16 KB it takes 26 ms.
# Promise: docs/contract.md 5: "twice its wire time plus 50 ms", where each overlapping transfer counts with min(S_j, S).
# Cause: Payloads of up to 8 KB stay in the ordered control stream until more than ORRERY_UNEXPECTED_BYTES wait in one line
#   (Outbox::enqueue, src/core/message/sender.cpp:172). There is a line for each receiving rank, and lines take turns.
# Fix: Leave payloads behind on any backlog that has lasted, as is done above 8 KB, and have the receiver fetch them without waiting for
#   a match while its budget has room, so that a small send still needs no receive. A trial with the threshold at 64 KB, and pull
#   proposed instead of pipeline, gave 17 to 47 ms here. It lacked that second half, and so failed
#   Choice.ABackedUpStreamStillCarriesTheSmallestPayloads, as it should.
. "$(dirname "$0")/../../lib.sh"
native halos.cpp
# The quickest of three runs counts, so that a busy host raises no alarm. Sets `taken` and `bound`, in ms.
measure() {
  : > "$work/times"
  for _ in 1 2 3; do
    timeout 30 "$orrery" run "$@" >> "$work/times" < /dev/null || cannot "the job failed"
    read -r taken bound < <(sort -n "$work/times")
    ((taken > bound)) || break
  done
}
job=(--network ethernet-1 --machines 2 --ranks-per-machine 8 -- "$work/halos")
measure "${job[@]}" 1900 16384
((taken <= bound)) || cannot "the control took $taken ms, so this host is too busy"
measure "${job[@]}" 1900 4096
((taken <= bound)) || broken "a halo took $taken ms behind small messages, with a bound of $bound"
held "the halo took $taken ms, with a bound of $bound"
