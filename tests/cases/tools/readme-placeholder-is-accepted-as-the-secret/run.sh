#!/usr/bin/env bash
# Bug: A user pastes the README's two lines for real machines as they stand. The job runs, without a word, with the secret `...`. Anybody
#   on the network who has read the README is then a member: here they look into the job, and replace a machine with a program of their own.
#   A secret of one character is accepted too.
# Promise: docs/security.md: "Orrery keeps outsiders out of a job". It admits that a weak secret can be guessed offline, but not that the
#   documented command sets a public one.
# Cause: README.md has `export ORRERY_SECRET=...`, which is valid shell, and src/launch/job_plan.cpp:50-68 accepts any text that is not empty.
# Fix: Refuse a short secret wherever an agent would listen on the network, and make the README's line generate one. Existing tests with
#   short secrets then need longer ones. Not tried. With CONTROL=1 the job has a random secret, and the case passes.
. "$(dirname "$0")/../../lib.sh"
hosts 3
[ -n "${CONTROL:-}" ] || export ORRERY_SECRET=...
for m in 0 1; do
  on $m timeout 30 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --pmix off -v -- sleep 4 > "$work/$m" 2>&1 &
  launcher[m]=$!
done
for _ in {1..100}; do grep -qs 'rank 0 is process' "$work/0" && break; sleep 0.05; done
agent=$(sed -n 's/.*agent of machine 0 .* at //p' "$work/0")
if [ -z "$agent" ]; then
  wait "${launcher[0]}"
  (($? == 2)) && grep -qi secret "$work/0" && held "the secret was refused: $(cat "$work/0")"
  cannot "the job did not start"
fi
export ORRERY_SECRET=...
entries=0
on 2 timeout 10 "$orrery" status --agent "$agent" | grep '^Job' && ((++entries))
on 2 timeout 10 "$orrery" run --machine-index 1 --rejoin "$agent" -- sh -c 'echo an outsider is rank $ORRERY_RANK' | grep outsider && ((++entries))
((entries == 0)) || broken "an outsider got in with the README's text, in $entries of 2 ways"
held "the outsider was turned away"
