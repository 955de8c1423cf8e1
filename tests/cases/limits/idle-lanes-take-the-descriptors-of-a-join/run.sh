#!/usr/bin/env bash
# Bug: Under a low `ulimit -n`, an agent's lanes take its last descriptors, and keep them while idle. `Endpoint::open`, which had succeeded before
#   the blocks, then fails for good, with no warning from the agent.
# Found by: the independent test of the tools and limits, by a model.
# Promise: docs/limits.md: "Leave each agent a descriptor for every machine. With too few for lanes and idle links it only gets slower."
# Cause: Only a connection to another machine that lacks a descriptor calls TcpNetwork::free_descriptors. A local attach doesn't.
# Control: With CONTROL=1 the messages have 8 bytes, under the same limits.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
length=4000000; [ -z "${CONTROL:-}" ] || length=8
verdicts=0
for limit in 44 48 40 52 128; do
  (ulimit -n $limit; timeout 20 "$orrery" run --machines 4 -- "$work/case" $length) > "$work/log" 2>&1 < /dev/null
  echo "ulimit -n $limit:"; sort "$work/log" | uniq -c
  grep -q '^open: join failed' "$work/log" && broken "under ulimit -n $limit, an endpoint could be opened before the blocks, and not in 21 tries after them"
  grep -q '^open: success' "$work/log" && ((++verdicts))
done
((verdicts > 0)) || cannot "no job got as far"
held "an endpoint was opened under $verdicts limits"
