#!/usr/bin/env bash
# Bug: A job prints its results into a file on a disk that is full, or over its quota. The results are lost, the launcher says nothing, and
#   it exits with 0. The program checks its own writes, and fails if it is run without the launcher, but under it every write succeeds.
# Promise: docs/running.md: "Their output arrives in whole lines", and the status 1 for "Anything else". src/launch/output.hpp: a failed
#   reader reaches the rank "just as if it wrote there itself".
# Cause: src/launch/output.cpp:24 drops the bytes at any error, and lines 88 and 93 only close the rank's pipe. Nothing reaches the exit status
#   unless the rank happens to write again, and is then killed by SIGPIPE.
# Fix: Treat an error other than EPIPE as a failure of the job: name it on standard error, and exit with 1. A crude trial patch of that
#   kind made the case pass. The first command below is the control.
. "$(dirname "$0")/../../lib.sh"
/bin/echo "the answer is 42" > /dev/full 2> /dev/null && cannot "/dev/full takes bytes"
timeout 20 "$orrery" run --machines 2 --ranks-per-machine 2 -- /bin/echo "the answer is 42" > /dev/full 2> "$work/errors"
status=$?
((status != 0)) || broken "4 of 4 lines were lost, the status was 0, and standard error had $(wc -c < "$work/errors") bytes"
((status == 1)) || broken "the launcher exited with $status, not with 1"
[ -s "$work/errors" ] || broken "the launcher exited with 1, but did not say why"
held "the launcher exited with 1, and said: $(head -1 "$work/errors")"
