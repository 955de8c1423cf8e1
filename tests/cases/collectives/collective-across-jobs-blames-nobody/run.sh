#!/usr/bin/env bash
# Bug: Four jobs of one rank share a group. Member 0's broadcast waits at member 2 when those two are cut off from each other. Member 3's broadcast
#   fails with `group_broken` and the peer `no_rank`, and no other group exists.
# Promise: docs/api.md: `group_broken` names the member that was lost, and `no_rank` is for a failure in another group. (A23, D6)
# Cause: Member 2's agent closes the context with its own PeerId for a stranger (Inbox::break_collectives), which GroupState::find_culprit
#   (src/rank/collective/group_state.cpp) takes for a rank of member 2's job. With CONTROL=1 the four are one job.
. "$(dirname "$0")/../../lib.sh"
native members.cpp
cd "$work"
hosts 4
: > "$work/log"
for m in 0 1 2 3; do
  shape=(--machines 1 --machine-index 0 --meet "$(address $m):7000")
  [ -z "${CONTROL:-}" ] || shape=(--machines 4 --machine-index $m --meet "$(address 0):7000")
  ip -n "$net-$m" route add default dev eth0
  nsenter --net="/run/netns/$net-$m" "$orrery" run --pmix off --on-failure continue --ranks-per-machine 1 --listen "$(address $m):7100" "${shape[@]}" -- ./members $m < /dev/null >> log 2>&1 &
done
await() { for _ in {1..300}; do [ "$(grep -c "^$1" "$work/log")" = "$2" ] && return; sleep 0.05; done; cat log; cannot "nobody said '$1'"; }
await ready 4
sleep 0.5
sever 0 2
await 'member 3' 1
grep ^member "$work/log"
grep -q '^member 3 blames [02]:' "$work/log" || broken "the error named neither end of the cut, though the context has no other group"
held "the error named an end of the cut"
