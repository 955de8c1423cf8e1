#!/usr/bin/env bash
# Bug: A rank has spent its reserve. `send(...).wait(300ms)` of an empty message then never returns, as the drop of its request hangs. Nor does
#   `statistics()`. The thread that would have freed memory is the one that hangs.
# Found by: the independent test of the last fixes to teams and to matching without memory, by a model.
# Kind: hang
# Takes: an empty heap, and enough arrivals to spend the reserve
# Promise: docs/limits.md: "A call that finds no memory fails with `system`." It admits that no request finishes meanwhile, but not that one can't be given
#   up. docs/memory.md: "A cancel then takes effect at once."
# Cause: Session::bring_to_end in src/rank/session/session_commands.cpp waits without a limit for the agent's answer, which is in the ring that a starved
#   ReportReader leaves unread. `do_without_notices` ends only receives and probes.
# Fix: Refuse new posts with `system` while the reader starves. For earlier ones, take completions out of the ring ahead of the arrivals. Not tried.
# Seen: 2 of 2 runs, on 1eade504 in 0 of 1, and the control in 0 of 1.
#   With CONTROL=1 there are 100 contexts, which the reserve holds.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hung=
for call in send statistics; do
  output=$(MALLOC_ARENA_MAX=1 timeout -k 3 9 "$orrery" run --machines 2 -- "$work/ranks" $call 2>&1 < /dev/null)
  [[ $output == *calling* ]] || cannot "$output"
  [[ $output == *returned* ]] || hung+=" $call"
done
[ -z "$hung" ] || broken "these had not returned after 6 s:$hung"
held "both calls returned"
