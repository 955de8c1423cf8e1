#!/bin/bash
# Bug: An agent gave a proof of the secret to any caller. With that one answer, a stranger tests guesses at the speed of two hashes each.
# Found by: the review of known issues, by a model.
# Kind: security
# Takes: a weak secret
# Promise: docs/contract.md: only members of the job can talk to an agent.
# Cause: The acceptor was the first to prove anything, and the key was a plain hash of the phrase.
. "$(dirname "$0")/../../lib.sh"
hosts 1
# The second is long enough to be used as it is.
for phrase in hunter42 "correct horse battery staple"; do
  ORRERY_SECRET=$phrase on 0 timeout -k 5 60 "$orrery" run -v -- sh -c "until [ -e $work/over ]; do sleep 0.05; done" > "$work/job" 2>&1 < /dev/null &
  port=
  for _ in {1..400}; do
    port=$(sed -n 's/.*agent of machine 0 is process .*:\([0-9]*\)$/\1/p' "$work/job" 2> /dev/null)
    [ -n "$port" ] && break
    sleep 0.05
  done
  verdict=$(on 0 python3 "$here/guess.py" "$port" "$phrase") || cannot "the agent did not answer"
  touch "$work/over"
  wait $! || cannot "the job failed"
  rm "$work/over" "$work/job"
  [ "$verdict" = False ] || broken "the agent's answer confirmed the guess '$phrase'"
done
held "the answers confirmed no guess"
