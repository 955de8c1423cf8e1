#!/bin/bash
# Bug: A short message has matched, and its copy waits behind a slow page. Its buffer goes bad, while its sender is stopped for some seconds, or is replaced after a leave, or is no rank and leaves. The receive fails with `bad_buffer`, and the message is gone, though its send has succeeded.
# Found by: the developers, who had listed it as a limit.
# Promise: docs/contract.md 1: acknowledged messages "become receivable again, in order, if that same incarnation resumes", and what a leaver "sent successfully stays receivable". docs/api.md: a bad buffer "takes no message".
# Cause: Any news of the sender wrote the lent message off, and it did not keep a leaver's name in use.
# Control: CONTROL=1 lets the copy fail before the news.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
ways="stopped followed replaced endpoint"
for way in $ways; do
  mkdir "$work/$way"
  timeout -k 3 60 "$orrery" run --pmix off --ranks-per-machine 3 --on-failure restart -- "$work/case" "$work/$way" "$way" > "$work/$way/log" 2>&1 < /dev/null &
done
wait
lost=
for way in $ways; do
  sed "s/^/$way: /" "$work/$way/log"
  ! grep -q 'no userfaultfd' "$work/$way/log" || lacks userfaultfd
  ! grep -q '^wrong: ' "$work/$way/log" || lost+=" [$way]"
  grep -q '^done' "$work/$way/log" || cannot "$way: rank 0 gave no verdict"
done
[ -z "$lost" ] || broken "a message was lost:$lost"
held "each message went back to its place"
