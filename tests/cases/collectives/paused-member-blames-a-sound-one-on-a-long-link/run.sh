#!/usr/bin/env bash
# Bug: Machine 1, which is 300 ms of round trip from the other two, is paused for about 2.9 s. Nothing else happens. Its barrier then often fails with
#   `group_broken` that names a sound member, and sometimes all members name that one. Sixteen jobs try this side by side.
# Promise: docs/api.md: `group_broken` names the member that was lost. (A23, A38)
# Cause: After such a pause, has_time_to_answer gives a machine a fixed 200 ms for an echo, however long the round trip is. One that takes longer counts
#   as silent or deaf, so comes_of_own_absence blames it.
# Control: TRIP=100 passes.
. "$(dirname "$0")/../../lib.sh"
native members.cpp
native ../../common/delay.cpp
hosts 3
export STAGE=$work
trip=${TRIP:-300}
# Not every kernel has netem, so a relay between the switch and host 1 makes the delay.
on hub ip -batch - <<< "link set port1 nomaster
link add near up master switch type veth peer name far
link set far up" || cannot "no relay"
on hub "$work/delay" far port1 $((trip / 2)) &
await() { for ((i = 0; i < $2; ++i)); do [ "$(grep -c "^$1" "$log")" = 3 ] && return; sleep 0.1; done; false; }
try() {
  log=$work/log$1
  : > "$log"
  for m in 0 1 2; do
    on $m "$orrery" run --pmix off --on-failure continue --machines 3 --machine-index $m --meet "$(address 0):$((7000 + $1))" \
      -- "$work/members" < /dev/null >> "$log" 2>&1 &
  done
  await ready 300 || return
  read -r _ _ rank agent < <(grep '^ready 1' "$log")
  sleep "1.$((RANDOM % 10))"
  kill -STOP "$rank" "$agent"; sleep "$2"; kill -CONT "$agent" "$rank"
  await rank 30
}
pauses=(2.85 2.9 2.95 3.0) trials=()
for ((job = 0; job < 16; ++job)); do
  try $job "${pauses[job % 4]}" &
  trials+=($!)
done
wait "${trials[@]}"
failed=$(grep -l '^rank' "$work"/log* | wc -l)
wrong=$(grep -l '^rank . names [^1]' "$work"/log* | wc -l)
((failed > 0)) || cannot "no pause broke its group"
((wrong == 0)) || broken "in $wrong of $failed broken groups, a member that was never paused was named"
held "all $failed broken groups named the paused member"
