#!/bin/bash
# Bug: Several ranks end, or crash, with a last line that has no newline. Those lines are joined into one, such as "sum=0sum=1sum=2sum=3".
# Promise: docs/running.md: "Their output arrives in whole lines (up to 1 MB)."
# Cause: OutputStream::release (src/launch/output.cpp:93) writes the rest as it is, and the next writer goes on in the same line.
# Fix: Note beside the lock for writing that the stream ended in mid-line, and put a newline before the next text from elsewhere. A single rank's binary
#   output then stays as it is. Not tried. With CONTROL=1 the lines end in a newline, and the case passes.
. "$(dirname "$0")/../../lib.sh"
timeout 20 "$orrery" run --machines 2 --ranks-per-machine 2 --pmix off -- sh -c "printf 'sum=%s${CONTROL:+\\n}' \$ORRERY_RANK" > "$work/out" < /dev/null ||
  cannot "the job failed"
whole=$(grep -c -x 'sum=[0-3]' "$work/out")
((whole == 4)) || broken "$whole of 4 ranks' last lines arrived by themselves: $(cat "$work/out")"
held "each rank's last line arrived by itself"
