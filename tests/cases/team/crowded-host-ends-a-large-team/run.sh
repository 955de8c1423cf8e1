#!/usr/bin/env bash
# Bug: A team of 132 processes on 66 machines has a confirmed checkpoint. The job is then confined to one core, and one rank is killed.
#   Live machines are reported lost, no ballot gets a quorum, and the team gives up.
# Found by: a developer who ran team/large-team-outlives-a-killed-rank on an overloaded host.
# Kind: lost data, with an error
# Takes: one fault, and an overloaded host
# Promise: docs/contract.md: "A confirmed checkpoint is never lost while at most `copies - 1` machines ... fail between two confirmations and a quorum
#   remains." (T3)
# Cause: A slow ballot makes many members stand for leader. Their first contacts bring on membership/crowded-host-loses-machines-that-answer.
#   With CONTROL=1 the job keeps its cores.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
family_of() { local child; echo "$1"; for child in $(cat /proc/"$1"/task/*/children 2> /dev/null); do family_of "$child"; done; }
: > "$work/log"
timeout -k 5 60 "$orrery" run --machines 66 --ranks-per-machine 2 --spare-machines 1 --on-failure recover \
  -- "$work/ranks" "$work/killed" >> "$work/log" 2>&1 < /dev/null &
job=$!
until grep -q '^the victim is' "$work/log"; do
  [ -e /proc/$job ] || broken "the team ended before any fault: $(head -n 1 "$work/log")"
  sleep 0.1
done
core=$(sed -nE 's/^Cpus_allowed_list:\s*([0-9]+).*/\1/p' /proc/self/status)
victim=$(sed -n 's/^the victim is //p' "$work/log" | head -n 1)
[ -n "${CONTROL:-}" ] || for process in $(family_of $job); do taskset -a -p -c "$core" "$process" > /dev/null 2>&1; done
touch "$work/killed"
family_of $job | grep -qx "$victim" && kill -KILL "$victim"
until [ ! -e /proc/$job ] || grep -q '^gave up' "$work/log"; do sleep 0.1; done
[ ! -e /proc/$job ] || kill $job
wait $job
status=$?
grep -m 5 '^orrery' "$work/log"
! grep -q '^gave up' "$work/log" || broken "the team gave up its checkpoint after one rank was killed"
((status == 0)) || broken "the team did not finish, and the status was $status"
held "the team finished"
