#!/bin/bash
# Bug: A rank leaves, and is restarted behind a cut. That successor is killed, and the next one leaves or lives. If their machine's agent is replaced
#   before the cut heals, the other side is never told of the death, and its wildcards wait for ever.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context". (B12, A48)
# Cause: Losses::mourn_skipped_successor infers the death from the starts that a roster skips. A new agent numbers them from 0 again, and
#   Tenancy::inherit keeps only the slot's last state. With CONTROL=1 the agent stays.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 2
export STAGE=$work
await() { timeout ${2:-30} sh -c "until [ -e '$work/$1' ]; do sleep 0.005; done" || { cat "$work/log"; cannot "the job never reached '$1'"; }; }
for m in 0 1; do
  on $m timeout 100 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --on-failure restart \
    -- "$work/case" >> "$work/log" 2>&1 < /dev/null &
done
await left
sever 0 1
touch "$work/cut"
await settled
[ -n "${CONTROL:-}" ] || kill -KILL "$(< "$work/agent")"
sleep 6
heal
touch "$work/healed"
await done
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
