#!/usr/bin/env bash
# Bug: A machine that started before the meeting's name resolved, as a pod may, exited at once. One that found an earlier address kept dialling that.
# Promise: docs/running.md: "Run the same command once on each machine, in any order".
# Cause: The name was looked up once. Here machine 0 and 1 find no address at first, and machine 2 an old one. No name server is in reach.
. "$(dirname "$0")/../../lib.sh"
native ../../ring.cpp
hosts 3
for m in 0 1 2; do
  ((m < 2)) || echo "$(address 1) first"  > "$work/hosts$m"
  touch "$work/hosts$m"
  on $m unshare --mount sh -c "mount --bind $work/hosts$m /etc/hosts && exec \"\$@\"" - \
    timeout -k 2 40 "$orrery" run --machines 3 --machine-index $m --meet first:7000 --meet-timeout 20 -- "$work/ring" 5 100 > "$work/said$m" 2>&1 < /dev/null &
done
sleep 2
echo "$(address 0) first" | tee "$work"/hosts? > /dev/null
wait
grep -q '^done' "$work/said0" || broken "$(cat "$work"/said? | tail -n 1)"
held "the job ran once its name was there"
