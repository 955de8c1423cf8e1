#!/bin/bash
# Bug: An allreduce of 1 MB with a page of MADV_GUARD_INSTALL amid its buffer kills the rank with SIGSEGV. One of 32 KB gives bad_buffer.
# Found by: the independent test of the fixes to withdrawals and collectives, by a model.
# Promise: docs/api.md: "A bad buffer gives `bad_buffer`", and "Each call checks the whole of its buffer".
# Cause: is_backed lets a mapping's rights and last byte speak for it, but such a guard splits no mapping.
#   With CONTROL=1 there is none.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
timeout 30 "$orrery" run --machines 1 --ranks-per-machine 2 -- "$work/case" < /dev/null
status=$?
((status != 77)) || lacks "MADV_GUARD_INSTALL"
((status == 0)) || broken "the job ended with the status $status"
held "no rank crashed, and only a bad buffer gave an error"
