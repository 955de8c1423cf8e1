#!/usr/bin/env bash
# Bug: The reader of the launcher's standard output pauses, as `| less`, Ctrl-S or a stalled ssh does. A rank then fails. The job is not
#   stopped, and nothing is said on standard error, though that is a file. SIGTERM does nothing from then on. After SIGKILL to `orrery`,
#   the ranks, the agents and the launcher's other processes all stay, for as long as the reader does.
# Promise: docs/running.md: under `stop`, when a rank fails, "The job ends, on every machine." "INT, TERM, HUP and QUIT go to every rank, and
#   those still there after `--grace` seconds (3) ... are killed." "No process or file is left ... not even if the launcher is killed with SIGKILL."
# Cause: src/launch/output.cpp:21-26. A machine blocks in `write` on its only thread, so it reaps nothing, replaces no agent and passes on no
#   signal. It holds the one lock that both streams of all processes share, so the coordinator blocks for good in `report`
#   (src/launch/coordinator.cpp:81), before it has set its timer, and no longer sees signals or the death of `orrery`.
# Fix: Never block the event loops on output: queue a bounded amount, stop reading the rank's pipe meanwhile, and write from another
#   thread. Not tried. With CONTROL=1 the reader reads, and the case passes.
. "$(dirname "$0")/../../lib.sh"
hosts 1
mkfifo "$work/pipe"
exec 3<> "$work/pipe"
[ -z "${CONTROL:-}" ] || { cat <&3 > /dev/null & }

left() { local process; for process in $(processes_on 0); do cat "/proc/$process/comm" 2> /dev/null; done; }
# gone_within SECONDS PATTERN: whether the job's processes with such a name end in that time.
gone_within() { local end=$((SECONDS + $1)); while left | grep -qx "$2"; do ((SECONDS <= end)) || return; sleep 0.2; done; }
# start COMMAND: a fresh job, in which rank 0 prints without end and rank 1 runs the command.
start() {
  kill -KILL $(processes_on 0) 2> /dev/null
  gone_within 5 '.*' || cannot "the previous job is still there"
  nsenter --net="/run/netns/$net-0" "$orrery" run --machines 2 --pmix off --grace 1 -- \
    sh -c "[ \$ORRERY_RANK = 0 ] && exec yes; $1" > "$work/pipe" 2> "$work/errors" 3>&- &
  launcher=$!
  disown $launcher
  sleep 1.5
  left | grep -qx yes || cannot "the job did not start"
}

faults=
start 'sleep 3; exit 42'
gone_within 10 yes || faults+="; a failed rank did not stop the job"
kill -KILL $launcher 2> /dev/null
gone_within 5 '.*' || faults+="; after a failed rank, these outlived SIGKILL: $(left | xargs)"
start 'exec sleep 60'
kill -TERM $launcher
gone_within 6 yes || faults+="; SIGTERM did not stop the job"
start 'exec sleep 60'
kill -KILL $launcher
gone_within 5 '.*' || faults+="; these outlived SIGKILL: $(left | xargs)"
[ -z "$faults" ] || broken "${faults#; }"
held "a failed rank, SIGTERM and SIGKILL each ended the job"
