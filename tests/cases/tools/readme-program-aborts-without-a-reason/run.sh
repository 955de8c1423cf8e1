#!/bin/bash
# Bug: When joining fails, as for a misspelt setting, the README's hello.cpp aborts with "Bad expected access" and no word of the cause.
#   Its C twin prints the cause. docs/from-mpi.md teaches the same `Job::join().value()`.
# Promise: docs/from-mpi.md, "Errors are returned, and nothing aborts. Look at every result." docs/api.md, a failed call gives an `Error`
#   with a `message()`.
# Cause: README.md:40 and docs/from-mpi.md:6 call `.value()`, which throws tl::bad_expected_access, whose text is fixed.
# Fix: Test the result and print its message in both examples. (`.value()` on a `Result<>` doesn't even compile with the tl::expected of
#   Debian 12.) The case builds the program out of the README, and passes if that names the setting, as it did with that change.
. "$(dirname "$0")/../../lib.sh"
sed -n '/^```cpp/,/^```$/{/^```$/q;/^```/!p}' "$checkout/README.md" > "$work/hello.cpp"
here=$work native hello.cpp
timeout 20 "$work/hello" | grep -q "heard from" || cannot "the program doesn't work even with good settings"
ORRERY_PROTOCOL=fast timeout 20 "$work/hello" 2>&1 | tee "$work/out"
grep -q ORRERY_PROTOCOL "$work/out" || broken "the README's program ended without naming the bad setting"
held "it named the bad setting"
