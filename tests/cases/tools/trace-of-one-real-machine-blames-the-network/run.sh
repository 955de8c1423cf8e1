#!/usr/bin/env bash
# Bug: A job on two real machines with no shared disk runs with --trace. In one step rank 1 computes for 0.6 s before it sends 8 bytes. Machine 0's launcher prints
#   "590 ms  network  rank 0 waited for its receive of 8 B from rank 1", and says nothing of a missing part. So on a cluster with local disks, every straggler
#   on another machine is reported as a slow network.
# Found by: the independent test of the operator's tools, by a model.
# Kind: untrue report
# Takes: plain use
# Promise: docs/inspecting.md, Why was a step slow?: "network" means "Both ends had posted, and the bytes were on their way". (I13)
# Cause: Walk::pass_wait in src/cli/trace/critical_path.cpp gives a whole wait to the network if its transfer has no partner in the recording. `merge` in
#   src/cli/trace_command.cpp doesn't notice that the job's table has machines without a part.
#   With CONTROL=1 both launchers write to one folder.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 2
for m in 0 1; do
  disk=$work/disk$m
  [ -z "${CONTROL:-}" ] || disk=$work/disk
  mkdir -p "$disk"
  on $m timeout 30 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):7000" --trace "$disk/step.json" -- "$work/ranks" > "$work/log-$m" 2>&1 < /dev/null &
  launcher[m]=$!
done
for m in 0 1; do wait "${launcher[m]}" || cannot "launcher $m failed"; done
cat "$work/log-0"
grep -q 'has [0-9]* operations' "$work/log-0" || cannot "there is no trace"
! grep -E '^ +[4-9][0-9]{2}\.[0-9] ms +network' "$work/log-0" || broken "0.6 s of rank 1's compute are reported as the network's"
kind='peer not in trace'
[ -z "${CONTROL:-}" ] || kind=compute
grep -qE "^ +[0-9]{3,}\.[0-9] ms +$kind" "$work/log-0" || broken "rank 1's compute is not reported as '$kind'"
held "the network is not blamed"
