#!/bin/bash
# Bug: Two ranks recover from a death as the documents say, with a group in a fresh context. Rank 1 is restarted once more while rank 0 computes, so
#   rank 0 enters the barrier before it has acknowledged that second return, and fails at once with `group_broken`. Rank 1, whose new process is alive
#   and connected, is never told, and stays in its barrier for ever, also after rank 0 has acknowledged it. No program can close that gap, since a
#   return may come just after any look at the events. The second program shows the mirror image: the rank whose own agent was replaced
#   enters too early and fails, and the other waits for ever. Random faults hit both ways.
# Promise: docs/api.md: "Once a member has been lost, or a collective has failed at any member, the group's collectives fail for good with
#   `group_broken`". docs/contract.md 4: "It never hangs".
# Cause: Not traced. From outside, the member that fails doesn't close the context at a member that it holds to be lost, or whose return it has not
#   acknowledged, and doesn't do so later either. That member's new incarnation has seen no loss, so nothing else ends its wait.
# Fix: Close the context at such a member too: at once if it has returned, and else when it returns. Not tried. The control has one death only.
. "$(dirname "$0")/../../lib.sh"
native recover.cpp
native replaced.cpp

play() { mkdir "$work/$1" && timeout 40 "$orrery" run --machines 2 --on-failure restart -- "$work/recover" "$work/$1" "$1" 2>&1 | grep '^rank' | xargs; }
control=$(play 1)
[[ $control == *"rank 0: ok"* && $control == *"rank 1: ended, ok"* ]] || cannot "the control failed: $control"
output="$(play 2); $(timeout 40 "$orrery" run --machines 2 --on-failure restart -- "$work/replaced" 2>&1 | grep '^rank' | sort | xargs)"
case $output in
  *"still in its barrier"*) broken "$output" ;;
  *"rank 1: ended"*";"*"rank 0: ended"*) held "$output" ;;
esac
cannot "$output"
