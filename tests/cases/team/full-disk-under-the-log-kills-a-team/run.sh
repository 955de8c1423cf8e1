#!/usr/bin/env bash
# Bug: Under `recover`, the disk under the job's output is full for one second. The launcher closes the pipe of each rank whose line it can't write, so
#   they all die of SIGPIPE at their next line, though no reader has left. The confirmed checkpoint dies with them, and the work is never finished.
#   Under `continue` the ranks die in the same way.
# Found by: the independent test of the launcher, by a model.
# Kind: lost data
# Takes: one ordinary fault
# Promise: docs/running.md: "Output that can't be written, as on a full disk, is a failure with the status 1. A reader that has left gives the ranks
#   SIGPIPE." It is only implied that a full disk gives none, and that such a failure ends the job only under `stop`. (R23, T3)
# Cause: src/launch/output.cpp: `on_printed` releases the rank's pipe after any error, and not only after EPIPE.
# Fix: After other errors, keep reading and writing. The status stays 1.
# Seen: 10 of 10 runs, and the control in 0 of 10.
#   With CONTROL=1 the disk is never full.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
mkdir "$work/disk"
cat > "$work/script" << 'END'
mount -t tmpfs -o size=4m tmpfs "$1/disk" || exit
timeout 60 "$2" run --on-failure recover --machines 3 -- "$1/ranks" > "$1/disk/log" 2> "$1/errors" &
for _ in {1..1000}; do grep -qs '^confirmed step 10 ' "$1/disk/log" && break; sleep 0.02; done
[ -n "${CONTROL:-}" ] || head -c 8M /dev/zero > "$1/disk/filler" 2> /dev/null
sleep 1
rm -f "$1/disk/filler"
wait
END
unshare --mount bash "$work/script" "$work" "$orrery" || cannot "no mount namespaces"
cat "$work/errors"
grep -q '^the team has finished' "$work/errors" || broken "$(grep -c SIGPIPE "$work/errors") ranks died of SIGPIPE, and the team never finished"
held "the team finished"
