#!/usr/bin/env bash
# Bug: A member's allreduce succeeds, and so does its leave, though its last message was lost in a cut that has healed since, and its partner has failed for want of it.
# Found by: the independent check of the core's promises, by a model.
# Kind: lost data
# Takes: one ordinary fault
# Promise: docs/api.md, Leaving: after a successful leave, all that was sent successfully stays receivable.
# Cause: A short step counts as done once it is written to a direct connection, and `Session::finish` ignored how it ended.
# A program that has heard of the failure from a later collective must not hear of it again. With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 2
cut="ip link set eth0 down"
[ -z "${CONTROL:-}" ] || cut=true
for form in untold told; do
  for m in 0 1; do
    on $m timeout -k 3 40 "$orrery" run --on-failure continue --machines 2 --machine-index $m --meet "$(address 0):25000" \
      -- "$work/ranks" "$cut" "ip link set eth0 up" $form > "$work/job$m" 2>&1 < /dev/null &
  done
  wait
  cat "$work/job0" "$work/job1"
  grep -q ^allreduce "$work/job1" || broken "the leaver hung or crashed"
  if [ $form = told ]; then
    grep -q 'leave: success' "$work/job1" || broken "the leave repeated a failure that a barrier had reported"
  elif grep -q '^allreduce: success, leave: success' "$work/job1"; then
    grep -q '^partner: success' "$work/job0" || broken "the leaver saw only successes, though its part never arrived"
  fi
done
held "no loss of a last step went unreported"
