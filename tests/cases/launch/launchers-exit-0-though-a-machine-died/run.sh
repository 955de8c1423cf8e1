#!/usr/bin/env bash
# Bug: A job runs on three real machines under the default policy, `stop`. One machine loses its power while the ranks compute. The ranks of
#   the others finish within the next 15 s without needing it, as in a last phase that writes results. Both launchers that are left exit with
#   0 and print nothing, though a rank never finished and their agents have given its machine up. The launcher of machine 0 also exits with 0
#   if it has finished and is cut off for 4 s, and a rank that fails afterwards then stops no other machine.
# Promise: docs/running.md: the status 0 means "Every rank's last run ended with 0", and 1 "a machine that is gone". "Under `stop`, every
#   launcher ends with a non-zero status: ... about 15 s after a machine falls silent".
# Cause: A launcher learns of a silent machine only from the 15 s timeout of its link (src/launch/link.cpp:27). But its agent exits with 0 as soon
#   as the others have finished or are lost, and src/launch/coordinator.cpp:39-41 and src/launch/machine.cpp:38-44 then end without
#   waiting for the goodbye of every other machine, or for that of the hub.
# Fix: Under `stop`, let the hub wait until each machine has said goodbye or its link has ended, and let each machine wait for the verdict of
#   the hub. Not tried. With CONTROL=1 the ranks compute for 20 s, which outlasts the timeout, and the case passes.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 3
seconds=$([ -n "${CONTROL:-}" ] && echo 20 || echo 6)

wrong=0
for victim in 1 0; do
  for m in 0 1 2; do
    on $m timeout 45 "$orrery" run --machines 3 --machine-index $m --meet "$(address 0):700$victim" -- "$work/ranks" $seconds \
      > "$work/$victim-$m" 2>&1 &
    launcher[m]=$!
  done
  for _ in {1..200}; do [ "$(cat "$work/$victim"-? 2> /dev/null | grep -c computes)" = 3 ] && break; sleep 0.05; done
  [ "$(cat "$work/$victim"-? | grep -c computes)" = 3 ] || cannot "the job did not start"
  ip -n "$net-hub" link set "port$victim" nomaster
  kill -KILL $(processes_on $victim)
  for m in 0 1 2; do
    wait "${launcher[m]}"
    status=$?
    ((m == victim)) && continue
    echo "machine $victim lost its power; the launcher of machine $m exited with $status: $(grep orrery: "$work/$victim-$m")"
    ((status == 1 || ++wrong))
  done
  ip -n "$net-hub" link set "port$victim" master switch
done 2> /dev/null
((wrong == 0)) || broken "$wrong of 4 launchers did not exit with 1, though a machine had died"
held "all 4 launchers exited with 1"
