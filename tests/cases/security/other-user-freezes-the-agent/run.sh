#!/usr/bin/env bash
# Bug: Any other user of a machine can end any job on it, without the secret. They read the name of the local socket of the agent in
#   /proc/net/unix, connect, and send one descriptor: a TCP socket with unsent bytes and SO_LINGER. The agent freezes for as long as they
#   choose, so its ranks are lost after 3.5 s.
# Promise: docs/security.md: "Another user of the machine: The local socket checks the other process's user, both ways, and then the secret",
#   and "Orrery keeps outsiders out of a job". docs/contract.md: "Bad input from one rank or peer fails that party only."
# Cause: src/agent/sessions.cpp:156-161. The control thread closes the refused connection. That drops the last reference to the descriptor
#   in its queue, and the kernel runs the lingering close in that thread.
# Fix: Keep other users from connecting at all, with a socket in a folder of mode 700, or close refused connections on another thread.
#   (Closing the listener with such a connection still queued has the same effect.) SO_PASSRIGHTS helps from Linux 6.16 only.
#   Closing on another thread was tried, and makes the case pass. With CONTROL=1 the descriptor does not linger, and it passes too.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
hosts 1
unset ORRERY_SECRET

# The job has a network namespace to itself, so that the stranger finds no other job's agent.
on 0 timeout 60 "$orrery" run --machines 2 -- "$work/ranks" "$work/enough" > "$work/job" 2>&1 &
job=$!
for _ in {1..200}; do [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = 2 ] && break; sleep 0.05; done
kill -0 $job || cannot "the job did not start"
on 0 timeout 30 setpriv --reuid 65534 --regid 65534 --clear-groups \
  /usr/bin/python3 - ${CONTROL:+harmless} < "$here/stranger.py" || cannot "the stranger did not run"
touch "$work/enough"
wait $job
status=$?
grep -v '^ready' "$work/job"
((status == 0)) || broken "another user, without the secret, ended the job with status $status"
held "the job ended with 0"
