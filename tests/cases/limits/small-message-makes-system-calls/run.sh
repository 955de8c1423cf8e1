#!/usr/bin/env bash
# Bug: Each small send makes several system calls, which ask whether the fault guard is in action.
# Found by: the author of the fix for bad-buffer-crashes-right-after-a-new-handler, a model.
# Promise: the changelog of 0.2: "a small message makes no system call". (A99)
# Cause: That fix asks before each use of a buffer. With CONTROL=1 the messages are empty.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
calls=$(timeout -k 3 40 "$orrery" run -- "$work/ranks" < /dev/null) || cannot "the job failed"
[ "$calls" != uncounted ] || lacks "seccomp's notifications"
# One call for each message may wake the agent.
((calls < 2000)) || broken "1,000 small sends made $calls system calls"
held "1,000 small sends made $calls system calls"
