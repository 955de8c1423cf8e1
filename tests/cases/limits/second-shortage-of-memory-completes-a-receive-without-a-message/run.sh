#!/usr/bin/env bash
# Bug: A rank spends its reserve, and a send of its own ends just as it has memory again. When it later spends its reserve a second time, that send's completion is given once more, to whichever request has its number by then. Here a receive that nobody has sent to succeeds, with no byte written.
# Found by: the independent test of the core, by a model.
# Promise: docs/contract.md 1: "A receive reported complete holds exactly the bytes sent". 4: an operation "never reports success unless it really succeeded". (B9, B12)
# Cause: Copies that are still unread in the ring of previews when a shortage ends stay there, and their records are then read in the report ring. PreviewReader::begin moves `scanned_` on, but neither `given_` nor `copies_read_`, so try_to_give accepts such a copy in the next shortage, though its position has been passed.
# Control: CONTROL=1 lets the send end 700 ms after the first shortage, with the same pauses, so that no copy is left. MACHINES=2 shows the bug too.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
late=0
[ -z "${CONTROL:-}" ] || late=1
for _ in 1 2; do
  head -c 4096 /dev/zero > "$work/shared"
  MALLOC_ARENA_MAX=1 timeout -k 3 25 "$orrery" run --pmix off --machines "${MACHINES:-1}" --ranks-per-machine $((2 / ${MACHINES:-1})) -- "$work/ranks" "$work/shared" $late > "$work/log" 2>&1 < /dev/null
  cat "$work/log"
  outcome=$(grep -m1 '^the receive: ' "$work/log") || cannot "rank 0 gave no verdict"
  [[ $outcome != *success* ]] || broken "a receive that nobody had sent to gave: ${outcome#*: }"
done
held "the receive did not succeed in 2 jobs"
