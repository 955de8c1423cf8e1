#!/bin/bash
# Bug: Two jobs print into one pipe with a slowish reader (as under make -j or xargs -P, into ssh or a logger). One prints short lines
#   all the time. The other has 40 lines of 5 KB, and neither prints them nor exits for as long as the first runs. Before, it took a moment.
#   Same cause: a reader that has made its pipe 1 MB and reads after the exit (Python's pipesize=) now hangs on 655 KB of 8 KB lines, which used to fit.
# Found by: the independent test of the fixes, by a model.
# Promise: docs/running.md: only "a reader that stalls" holds up the ranks and the launcher's exit. This reader never stalls.
# Cause: await_room waits without limit for the pipe to be half empty, which another writer never lets it be. With CONTROL=1 the line has 4,000 B.
. "$(dirname "$0")/../../lib.sh"
length=5000
[ -z "${CONTROL:-}" ] || length=4000
mkfifo "$work/pipe"
python3 -c '
import os, time
while os.read(0, 65536): time.sleep(0.005)' < "$work/pipe" &
exec 3> "$work/pipe"
"$orrery" run --pmix off -- yes "a short line" >&3 2> /dev/null < /dev/null &
chatty=$!
sleep 1
timeout -s KILL 12 "$orrery" run --pmix off --machines 2 -- python3 -c "for _ in range(20): print('x' * $length)" >&3 < /dev/null
status=$?
kill -0 $chatty || cannot "the other job has ended"
kill -TERM $chatty; wait $chatty
((status != 137)) || broken "40 lines were not printed in 12 s, to a reader of 10 MB/s"
((status == 0)) || cannot "the job gave $status"
held "the job has ended"
