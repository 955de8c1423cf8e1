#!/usr/bin/env bash
# Bug: Under a few values of `ulimit -v` below 100 MB, the PMIx server can't register a job, though it can under less, and the doctor passes that job.
# Promise: docs/inspecting.md: the doctor's "exit status is 1 if a job would fail". (I5)
# Cause: Threads' stacks and hwloc's plugins took the room first. The values depend on the host's libraries, so the bug may not show.
. "$(dirname "$0")/../../lib.sh"
[ -x "$build/examples/hello" ] || cannot "the examples are not built"
limited() { (ulimit -v ${megabytes}000 && exec timeout -k 1 25 "$orrery" "$1" --machines 2 --ranks-per-machine 4 "${@:2}") < /dev/null > "$work/$1" 2>&1; }
for megabytes in 64 76; do
  limited doctor || { ended_by_itself $?; continue; }
  limited run -- env "$build/examples/hello" || broken "under $megabytes MB the doctor passed the job, and then: $(tail -n 1 "$work/run")"
done
held "each job that the doctor passed ran"
