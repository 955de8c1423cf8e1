#!/usr/bin/env bash
# Bug: One of a job's two machines has finished well. They are cut apart for 6 s, and meanwhile the other finishes well too. That one exits with 0, and
#   the first often with 1 and "machine N is gone". There is no rejoin, and the policy may be any. It is a race, so twelve jobs run side by side.
# Promise: docs/running.md: "The launchers of real machines all give the whole job's status", and "0: Every rank's last run ended with 0". Only a machine
#   that "has been cut off for 15 s when the job ends" may give 1.
# Cause: A launcher that knows the outcome waits only 3.5 s (patience_after_reset) for its last words to arrive, in Coordinator::close_hub and in
#   Uplink::say_goodbye and run, though a silent link has 15 s. With CONTROL=1 the cut lasts for 2 s.
. "$(dirname "$0")/../../lib.sh"
hosts 2
jobs=12
for ((j = 0; j < jobs; ++j)); do
  for m in 0 1; do
    # In every other job, machine 0 is the first to finish.
    on $m timeout 60 "$orrery" run --on-failure "${POLICY:-stop}" --pmix off --machines 2 --machine-index $m --meet "$(address 0):$((7000 + j))" -- \
      sh -c "echo ready; [ $m = $((j % 2)) ] || until [ -e $work/go ]; do sleep 0.1; done" > "$work/out-$j-$m" 2>&1 &
    launcher[2 * j + m]=$!
  done
  sleep 0.07
done
for _ in {1..200}; do [ "$(cat "$work"/out-* | grep -c '^ready')" = $((2 * jobs)) ] && break; sleep 0.05; done
sleep 1
sever 0 1
sleep 1
touch "$work/go"
sleep "$([ -n "${CONTROL:-}" ] && echo 1 || echo $((${CUT:-6} - 1)))"
heal

wrong=0
for ((j = 0; j < jobs; ++j)); do
  wait "${launcher[2 * j]}"; first=$?
  wait "${launcher[2 * j + 1]}"; second=$?
  ((first == 0 && second == 0)) && continue
  echo "job $j: $first and $second: $(grep -hv '^ready' "$work"/out-$j-?)"
  ((++wrong))
done
((wrong == 0)) || broken "every rank ended with 0, and in $wrong of $jobs jobs a launcher did not"
held "all launchers of $jobs jobs exited with 0"
