#!/usr/bin/env bash
# Bug: Under `--on-failure continue`, the exit status does not tell of the first failure. On real machines, a rank exits with 42, and the
#   launchers of all other machines, machine 0 among them, exit with 0 and print nothing. On one host, a rank exits with 42 and another
#   with 7 half a second later, and the launcher exits with 7 about half of the time.
# Promise: docs/running.md: the status 0 means "Every rank's last run ended with 0", and otherwise it is that of "The first rank or agent that
#   failed". Under `continue`, "The exit status still tells of it."
# Cause: src/launch/machine.cpp:169-172 keeps the failure in the machine's own status and tells the hub nothing. src/launch/coordinator.cpp:116
#   takes the status of whichever local machine exits first, and they all exit together at the end of the job.
# Fix: Report each failure to the hub when it happens. Let the hub keep the first, and hand it to every launcher that still has its link.
#   Not tried. With CONTROL=1 the job has one machine, and the case passes.
. "$(dirname "$0")/../../lib.sh"
shape=(--machines 2)
[ -z "${CONTROL:-}" ] || shape=(--ranks-per-machine 2)

wrong=0
for run in {1..12}; do
  timeout 20 "$orrery" run "${shape[@]}" --on-failure continue -- \
    sh -c "[ \$ORRERY_RANK = $((run % 2)) ] && exit 42; sleep 0.5; exit 7" 2> /dev/null
  (($? == 42)) || ((++wrong))
done

silent=0
if [ -z "${CONTROL:-}" ]; then
  hosts 3
  for m in 0 1 2; do
    on $m timeout 30 "$orrery" run --machines 3 --machine-index $m --meet "$(address 0):7000" --on-failure continue -- \
      sh -c '[ $ORRERY_RANK = 1 ] && exit 42; sleep 1' &
    launcher[m]=$!
  done
  for m in 0 1 2; do wait "${launcher[m]}"; (($? == 42 || ++silent)); done
fi
((wrong + silent == 0)) || broken "$silent of 3 real launchers did not exit with 42, and $wrong of 12 runs on one host gave a later failure's status"
held "every status was that of the first failure"
