#!/usr/bin/env bash
# Bug: Under `ulimit -v`, which batch systems set from a job's memory request, the example `hello` can't join with two or more ranks on a
#   machine, whether the limit is 2 GB or 60 GB. The error is "the agent cannot reach this process's memory", which points at ptrace. If the
#   user lowers `allocator_bytes` as `orrery doctor` advises, the doctor finds the host fit and the job still fails.
# Promise: docs/inspecting.md: `orrery doctor` tries shared memory "as a job would", and "The exit status is 1 if a job would fail".
#   src/rank/memory/arena.cpp:34: the arena "Settles for less ... where address space is limited."
# Cause: src/rank/memory/arena.cpp:36 takes the largest power of two that fits in the rank, which is over half of the limit. The agent has the same
#   limit and maps every rank's whole arena (src/agent/sessions.cpp:230), so the second fails. src/cli/doctor/probes.cpp:126 maps only one.
# Fix: Size the arena by RLIMIT_AS and the number of ranks on the machine, or attach without the mapping and go through process_vm_readv.
#   Name the real reason in the error, and count the ranks in the doctor. Not tried. With CONTROL=1 the arenas have 256 MB, and the case passes.
. "$(dirname "$0")/../../lib.sh"
[ -x "$build/examples/hello" ] || cannot "the examples are not built"
[ -z "${CONTROL:-}" ] || export ORRERY_ALLOCATOR_BYTES=256M
limited() { (ulimit -v $(($1 << 20)) && shift && timeout 30 "$orrery" "$@") > "$work/output" 2>&1; }

failed=0
for gigabytes in 4 16 60; do
  limited $gigabytes run --ranks-per-machine 4 -- "$build/examples/hello" && continue
  ((++failed))
  echo "under $gigabytes GB: $(head -n 1 "$work/output")"
done
misled=0
if limited 16 doctor --ranks-per-machine 4 --allocator-bytes 8G; then
  [ -n "${CONTROL:-}" ] || limited 16 run --ranks-per-machine 4 --allocator-bytes 8G -- "$build/examples/hello" || misled=1
fi
((failed + misled == 0)) || broken "$failed of 3 jobs could not join, and the doctor passed $misled of 1 that then failed"
held "every job ran"
