#!/bin/bash
# Bug: A rank receives or sends a block in memory of which one page takes 12 s to come in, and its agent is killed meanwhile. The other ranks of that
#   machine get `agent_lost` only when the page comes, though all their own memory is resident. FREEZE=1 stops the agent instead. It needs root.
# Promise: docs/contract.md 4: "Any operation involving a crashed or cut-off peer completes with an error within 5 seconds." docs/limits.md: a slow
#   page "holds up its own rank". docs/architecture.md: "Nothing depends on a courier."
# Cause: The courier's call holds its pipe's lock during the fault, so the killed agent can't finish exiting, and the keepers wait for that.
#   With CONTROL=1 the page comes at once. It also holds with ORRERY_COURIERS=off.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
[ -n "${CONTROL:-}" ] && delay=0 || delay=12
signal=$(kill -l "$([ -n "${FREEZE:-}" ] && echo STOP || echo KILL)")
for way in "" sending; do
  mkdir "$work/job$way" && cd "$work/job$way" || cannot "no folder"
  timeout -k 2 60 "$orrery" run --pmix off --machines 2 --ranks-per-machine 2 --on-failure continue -- "$work/case" $delay "$signal" $way > log 2>&1 < /dev/null
  cat log
  verdict=$(grep -m1 -E "^(held|broken|cannot): " log) || cannot "the program gave no verdict"
  [[ $verdict == held:* ]] || ${verdict%%:*} "${verdict#*: } (rank 0 was ${way:-receiving})"
done
held "${verdict#*: }"
