#!/usr/bin/env bash
# Bug: Another user connects to the agent's local socket again and again. For each connection the control thread waits for a new thread, so
#   ranks that queue behind 4,096 of them take seconds to join.
# Promise: docs/security.md: "Orrery keeps outsiders out of a job".
# Cause: Each refused connection was closed by a thread of its own. This counts the control thread's waits, which a busy host doesn't change.
. "$(dirname "$0")/../../lib.sh"
hosts 1
unset ORRERY_SECRET

on 0 timeout 60 "$orrery" run -v --pmix off -- sh -c "echo name \$ORRERY_AGENT_NAME; until [ -e $work/enough ]; do sleep 0.05; done" > "$work/job" 2>&1 &
job=$!
for _ in {1..400}; do grep -qs '^name' "$work/job" && grep -q 'agent of' "$work/job" && break; sleep 0.05; done
name=$(sed -n 's/^name //p' "$work/job")
agent=$(sed -n 's/.*agent of machine 0 is process \([0-9]*\).*/\1/p' "$work/job")
[ -n "$name" ] && [ -n "$agent" ] || cannot "the job did not start"
waits() { awk '/^voluntary/ { print $2 }' "/proc/$agent/task/$agent/status"; }

kill -STOP "$agent"
on 0 timeout 30 setpriv --reuid 65534 --regid 65534 --clear-groups /usr/bin/python3 -c '
import socket, sys
for _ in range(4000):
    caller = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
    caller.connect("\0" + sys.argv[1])
    caller.close()' "$name" || cannot "the stranger did not run"
before=$(waits)
kill -CONT "$agent"
for _ in {1..400}; do [ "$(on 0 ss -Hxl src "@$name" | awk '{ print $3 }')" = 0 ] && break; sleep 0.05; done
count=$(($(waits) - before))
touch "$work/enough"
wait $job || broken "the job ended with $?"
((count < 2000)) || broken "the control thread waited $count times for 4000 strangers"
held "the control thread waited $count times for 4000 strangers"
