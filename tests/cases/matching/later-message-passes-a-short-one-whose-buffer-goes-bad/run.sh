#!/usr/bin/env bash
# Bug: A short message has matched, and its copy waits behind a slow page. Its buffer goes bad, so it becomes receivable again, behind a later one with its tag.
# Found by: a model that held an earlier fix against the contract.
# Promise: docs/contract.md 2: messages with matching tag and context are matched in send order.
# Cause: A context went on matching while a message was lent, even for receives that accept that message.
#   With CONTROL=1 the buffer goes bad before the message arrives.
. "$(dirname "$0")/../../lib.sh"
((EUID == 0)) || lacks "root, for userfaultfd"
native ranks.cpp
for way in posted late probe; do
  verdict=$(timeout -k 3 40 "$orrery" run --machines 2 -- "$work/ranks" $way < /dev/null) || cannot "the job failed: $verdict"
  [[ $verdict == held ]] || broken "$way: ${verdict#*: }"
done
held "no receive or probe passed the message"
