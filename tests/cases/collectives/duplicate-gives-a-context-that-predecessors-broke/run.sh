#!/usr/bin/env bash
# Bug: Two ranks make a duplicate of their own, die and are restarted. A duplicate with a third rank then gets that same context.
# Found by: the independent check, seed 14004000.
# Promise: docs/collectives.md: `split` and `duplicate` "make groups in a fresh context".
# Cause: It seems that members agree on the greatest of their next contexts, and that a new process starts at a random one.
#   So about half of the jobs show it. With CONTROL=1 nobody dies.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
for job in {1..14}; do
  said=$(timeout -k 3 20 "$orrery" run --machines 3 --bind none --on-failure restart -- "$work/ranks" 2>&1 < /dev/null)
  before=$(awk '$1 == "before" { print $2 }' <<< "$said")
  [[ -n $before && $said == *"after "* ]] || cannot "$said"
  [[ $said != *"after $before"* ]] || broken "job $job got the context of its predecessors: $(grep '^after' <<< "$said")"
done
held "14 jobs got a fresh context"
