#!/usr/bin/env bash
# Bug: Under `ulimit -v` of 40 to 70 MB, a job of four ranks on each machine runs or is refused by chance, so the doctor's trial says little.
# Promise: docs/inspecting.md: the doctor's "exit status is 1 if a job would fail". (I5)
# Cause: The agent started threads with stacks of 8 MB for as long as they fitted, and then had no room for a later rank's channel.
. "$(dirname "$0")/../../lib.sh"
[ -x "$build/examples/hello" ] || cannot "the examples are not built"
failed=
for megabytes in 48 54 58 60 62 68; do
  (ulimit -v ${megabytes}000; exec timeout 25 "$orrery" run --pmix off --machines 2 --ranks-per-machine 4 -- "$build/examples/hello") < /dev/null > "$work/job" 2>&1 && continue
  failed+=" $megabytes"
  head -n 1 "$work/job"
done
[ -z "$failed" ] || broken "the job failed under these limits, in MB:$failed"
held "the job ran under every limit"
