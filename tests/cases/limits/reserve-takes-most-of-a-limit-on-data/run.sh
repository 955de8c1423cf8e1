#!/usr/bin/env bash
# Bug: Under `ulimit -d`, the reserve takes its whole size whenever that fits, and the program gets what is left. With a limit of 256 MB and a budget of 64 MB, a rank
#   can't allocate 100 MB. With the default budget, it can't allocate 16 MB under a limit of 48 MB, though it can under 24 MB, and under 37 or 38 MB the join fails.
#   1eade504 holds.
# Found by: the independent test of the fixes to matching, by a model.
# Kind: false error
# Takes: an unusual setting
# Promise: docs/memory.md, "When the heap is empty": the reserve "takes only addresses until the heap fails".
# Cause: src/rank/session/report_reader.cpp, `reserve_for` heeds only `address_space_limit`. Untouched private memory counts against RLIMIT_DATA too.
# Fix: Take a sixteenth of the lower of the two limits. Not tried.
# Seen: 5 of 5 runs, and the control in 0 of 1.
# With CONTROL=1 each limit is twice as high.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
for trial in "64M 256 100" "8M 48 16" "8M 38 1"; do
  read -r budget limit array <<< "$trial"
  output=$(timeout -k 3 20 "$orrery" run --machines 1 --unexpected-bytes "$budget" -- prlimit --data=$((limit << (${CONTROL:-0} ? 21 : 20))) "$work/ranks" "$array" 2>&1 < /dev/null)
  case $output in
    sound) ;;
    "malloc failed" | "join failed"*) broken "with a budget of $budget and a limit of $limit MB, for a program that needs $array MB: $output" ;;
    *) cannot "$output" ;;
  esac
done
held "the programs got their memory under each limit"
