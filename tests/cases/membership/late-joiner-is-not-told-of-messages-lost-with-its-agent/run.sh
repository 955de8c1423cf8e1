#!/usr/bin/env bash
# Bug: Rank 0's send to rank 1 succeeds, and so does its leave. Rank 1's agent is replaced before rank 1 joins. Its receive then gives peer_left, as if nothing had been sent.
#   Neither rank gets an error or event for the lost message. If rank 0 stays and sends a second message instead, rank 1's first receive takes that.
# Promise: docs/api.md: after a successful leave "Every message that the endpoint sent successfully stays receivable" (A5). docs/contract.md 2: "A failure leaves no silent hole".
# Cause: Engine::attach told only a survivor of what had gone with the last agent. With CONTROL=1 the agent stays.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
for mode in ${MODE:-leave stay}; do
  export STAGE=$work/$mode
  mkdir "$STAGE"
  timeout 100 "$orrery" run --verbose --pmix off --machines 2 --on-failure continue -- "$work/case" $mode > "$STAGE/log" 2>&1 < /dev/null &
  timeout 60 sh -c "until [ -e '$STAGE/sent' ] && grep -q 'agent of machine 1 is' '$STAGE/log'; do sleep 0.02; done" || cannot "nothing was sent"
  if [ -z "${CONTROL:-}" ]; then
    agent=$(sed -n 's/.*agent of machine 1 is process \([0-9]*\).*/\1/p' "$STAGE/log")
    kill -KILL "$agent"
    while [ -e "/proc/$agent" ]; do sleep 0.02; done
  fi
  touch "$STAGE/replaced"
  wait $!
  verdict=$(grep -m1 -E "^(held|broken|cannot): " "$STAGE/log") || cannot "the program gave no verdict"
  [ "${verdict%%:*}" = held ] || ${verdict%%:*} "$mode: ${verdict#*: }"
  echo "$mode: ${verdict#*: }"
done
held "no message was lost in silence"
