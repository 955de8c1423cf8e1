#!/usr/bin/env bash
# Bug: Under `stop`, a rank of machine 1 fails with 3 while all that it sends is dropped for 13.5 s. Its launcher exits with 3, and machine 0's with 1: "machine 1 is gone".
# Promise: docs/running.md: "The launchers of real machines all give the whole job's status". (R25)
# Cause: Under `stop` a launcher waited only about 4 s to be heard. With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
hosts 2
for m in 0 1; do
  on $m timeout 60 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" -- \
    sh -c "echo ready; [ $m = 1 ] || exec sleep 100; until [ -e $work/go ]; do sleep 0.05; done; exit 3" > "$work/job-$m" 2>&1 &
  launcher[m]=$!
done
all_are_ready() { grep -qs ^ready "$work/job-0" && grep -qs ^ready "$work/job-1"; }
for _ in {1..400}; do all_are_ready && break; sleep 0.05; done
all_are_ready || cannot "the job did not start"
[ -n "${CONTROL:-}" ] || drop 1 0
touch "$work/go"
[ -n "${CONTROL:-}" ] || { sleep 13.5; heal; }
for m in 0 1; do wait "${launcher[m]}"; statuses+=($?); done
[ "${statuses[*]}" = "3 3" ] || broken "a rank failed with 3, and the launchers ended with ${statuses[*]}"
held "both launchers exited with 3"
