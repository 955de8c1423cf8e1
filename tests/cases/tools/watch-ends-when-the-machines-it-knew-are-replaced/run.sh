#!/usr/bin/env bash
# Bug: `orrery status --watch --agent` runs on another host. Machine 1 is killed and brought back with --rejoin, and later machine 0. The watch
#   prints "the job has ended" and exits with 0, while the job runs on, and later ends well.
# Promise: docs/inspecting.md: "--watch: Again every --interval seconds (1), until the job ends". (I8)
# Cause: show_status (src/cli/status_command.cpp) keeps the table of its first look, so has_ended asks only the addresses of starts that have
#   been replaced. With CONTROL=1 the machines come back at their old ports.
. "$(dirname "$0")/../../lib.sh"
hosts 3
start() {
  local m=$1 port=$2; shift 2
  : > "$work/job$m"
  nsenter --net="/run/netns/$net-$m" "$orrery" run --pmix off --on-failure continue --machine-index $m --listen "$(address $m):$port" "$@" -- \
    sh -c "echo ready; until [ -e $work/go ]; do sleep 0.05; done" < /dev/null >> "$work/job$m" 2>&1 &
  launcher[m]=$!
}
ready() { for _ in {1..200}; do grep -q '^ready' "$work/job$1" && return; sleep 0.05; done; cannot "machine $1 did not start"; }
replace() {
  { kill -KILL "${launcher[$1]}"; wait "${launcher[$1]}"; } 2> /dev/null
  sleep 1
  start "$1" $new --rejoin "$2"
  ready "$1"
  sleep 4
}
new=$([ -n "${CONTROL:-}" ] && echo 7100 || echo 7101)
for m in 0 1; do start $m 7100 --machines 2 --meet "$(address 0):7000"; done
ready 0; ready 1
# Another host has a /proc of its own.
on 2 unshare --pid --fork --kill-child --mount-proc "$orrery" status --watch --agent "$(address 0):7100" > "$work/watch" 2>&1 &
watcher=$!
sleep 1.5
grep -q '^Job ' "$work/watch" || cannot "the watch did not start"
replace 1 "$(address 0):7100"
echo "with machine 1 back for 4 s:"; tail -n "${LINES_SHOWN:-8}" "$work/watch"
replace 0 "$(address 1):$new"
said=$(grep 'has ended' "$work/watch")
touch "$work/go"
wait "${launcher[0]}" && wait "${launcher[1]}" || cannot "the job failed"
[ -z "$said" ] || { wait $watcher; broken "the watch said '$said' and exited with $?, while the job was running"; }
held "the watch went on"
