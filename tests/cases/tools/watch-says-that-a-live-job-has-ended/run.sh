#!/usr/bin/env bash
# Bug: `orrery status --watch --agent` runs on another host, which is cut off for 5 s. It prints "the job has ended" and exits with 0, while the
#   job runs on untouched.
# Promise: docs/inspecting.md: "--watch: Again every --interval seconds (1), until the job ends." (I8)
# Cause: src/cli/status_command.cpp, show_status: one look with no answer is taken for the job's end, unless an agent is in this host's /proc.
#   With CONTROL=1 there is no cut.
. "$(dirname "$0")/../../lib.sh"
hosts 3
for m in 0 1; do
  on $m timeout 40 "$orrery" run -v --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" -- \
    sh -c "echo ready; until [ -e $work/go ]; do sleep 0.05; done" > "$work/job$m" 2>&1 &
  launcher[m]=$!
done
for _ in {1..200}; do grep -qs '^ready' "$work/job0" && break; sleep 0.05; done
agent=$(sed -n 's/.*agent of machine 0 is process .* at //p' "$work/job0")
[ -n "$agent" ] || cannot "the job did not start"
# Another host has a /proc of its own.
on 2 unshare --pid --fork --kill-child --mount-proc "$orrery" status --watch --agent "$agent" > "$work/watch" 2>&1 &
watcher=$!
sleep 1.5
grep -q '^Job ' "$work/watch" || cannot "the watch did not start: $(cat "$work/watch")"
[ -n "${CONTROL:-}" ] || ip -n "$net-hub" link set port2 nomaster
sleep 5
ip -n "$net-hub" link set port2 master switch
sleep 2
said=$(grep 'has ended' "$work/watch")
kill -0 "${launcher[@]}" || cannot "the job has really ended"
touch "$work/go"
wait "${launcher[0]}" && wait "${launcher[1]}" || cannot "the job failed"
[ -z "$said" ] || { wait $watcher; broken "the watch said '$said' and exited with $?, while the job was running"; }
held "the watch went on"
