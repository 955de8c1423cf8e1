#!/usr/bin/env bash
# Bug: Under `restart`, machine 1 is cut off for 9 s. Meanwhile a rank of machine 0 uses up its restarts, which stops the job. Machine 1 never hears of it,
#   and runs on alone after the cut has healed. Under `stop` the same machine ends.
# Promise: docs/running.md: "A rank or agent that needs more than `--restarts-per-minute` (20) stops the job." CHANGELOG.md: a crash loop "stops every machine
#   also after a long cut". (R8)
# Cause: The agent passes the order on only until its neighbour is lost (3.5 s), and the hub stays for 3.5 s more (Coordinator::close_hub), though a silent
#   link has 15 s. It is a race with TCP's repeats, so eight jobs run side by side. With CONTROL=1 the cut lasts for 2 s.
. "$(dirname "$0")/../../lib.sh"
hosts 2
jobs=8
for ((j = 0; j < jobs; ++j)); do
  for m in 0 1; do
    on $m timeout 28 "$orrery" run --on-failure "${POLICY:-restart}" --restarts-per-minute 2 --pmix off --machines 2 --machine-index $m \
      --meet "$(address 0):$((7000 + j))" -- \
      sh -c "echo ready; [ $m = 0 ] || exec sleep 60; until [ -e $work/go ]; do sleep 0.1; done; exit 3" > "$work/out-$j-$m" 2>&1 &
    launcher[j]=$!
  done
  sleep 0.07
done
for _ in {1..200}; do [ "$(cat "$work"/out-* | grep -c '^ready')" = $((2 * jobs)) ] && break; sleep 0.05; done
[ "$(cat "$work"/out-* | grep -c '^ready')" = $((2 * jobs)) ] || cannot "the jobs did not start"
sever 0 1
sleep 1
touch "$work/go"
sleep "$([ -n "${CONTROL:-}" ] && echo 1 || echo $((${CUT:-9} - 1)))"
heal

running=0
for ((j = 0; j < jobs; ++j)); do wait "${launcher[j]}"; (($? != 124)) || ((++running)); done
((running == 0)) || broken "machine 1 ran on in $running of $jobs jobs"
held "machine 1 stopped in all $jobs jobs"
