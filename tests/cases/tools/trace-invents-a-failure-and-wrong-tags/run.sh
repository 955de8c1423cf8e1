#!/usr/bin/env bash
# Bug: A trace says three false things. (1) Each claimed message that is received well is followed by a second "receive from any rank" with the
#   outcome `bad_argument`, which the program never posted. (2) The real receive is shown in context 0, though it was in context 5. (3) A receive for
#   any tag that hangs, which is what the trace of a hung job is for, is shown as waiting for tag 0.
# Promise: docs/inspecting.md: "A slice's details give its size, tag, outcome", and a job that hangs leaves a trace of "what it waited for". (I3)
# Cause: src/core/match/tracer.hpp, event_of: a ReceiveClaimedCommand is recorded as a receive even if it only drops a spent claim, and without its
#   context. A ReceiveCommand's `ignore` is not recorded. With CONTROL=1 the program uses a plain receive, and waits for tag 9.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
"$orrery" run --machines 2 --trace "$work/trace.json" -- "$work/ranks" ${CONTROL:+plain} > "$work/job" 2>&1 &
launcher=$!
for _ in {1..200}; do grep -qs '^waiting' "$work/job" && break; sleep 0.05; done
sleep 0.5
kill $launcher; wait $launcher
grep -q '^waiting' "$work/job" && [ -s "$work/trace.json" ] || cannot "no trace: $(cat "$work/job")"
receives=$(jq -r '.traceEvents[] | select(.cat == "transfer" and (.name | startswith("receive"))) |
  "\(.name), \(.args.outcome), tag \(.args.tag), \(.args.context)"' "$work/trace.json")
echo "$receives"
false=$(grep -cE 'bad_argument|context 0|unfinished, tag 0' <<< "$receives")
((false == 0)) || broken "$false of the trace's $(wc -l <<< "$receives") receives are not as the program made them"
held "both receives are as the program made them"
