#!/bin/bash
# Bug: An agent has no descriptor left. A process that joins, or opens an endpoint, waits for a minute while the agent spins, or is told that
#   the agent "cannot reach this process's memory".
# Promise: Where the system refuses a descriptor, the call works another way or gives an error that names the limit. It never hangs.
# Cause: The caller could not be accepted, or the kernel dropped the descriptors that it handed over.
# Fix: See journal/bugs/limits/join-hangs-when-the-agent-has-no-descriptor.md.
. "$(dirname "$0")/../../lib.sh"
native case.cpp
# The limit decides which step of attaching meets it.
for limit in 90 91 92 93 94 95 96 97; do
  timeout -k 2 15 "$orrery" run -- "$work/case" $limit > "$work/out" 2>&1
  status=$?
  cat "$work/out"
  ((status == 124)) && broken "with $limit descriptors for the agent, opening an endpoint hung"
  grep -q refused "$work/out" || cannot "no endpoint was refused"
  grep -q 'refused.*ulimit -n' "$work/out" || broken "with $limit descriptors, the error names no limit"
done
held "every refusal came at once, and named the limit"
