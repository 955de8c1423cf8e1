#!/usr/bin/env bash
# Bug: The launcher of a spare gets SIGTERM and exits, while the ranks elsewhere take a second to end. The other launchers then stay for three error deadlines.
# Promise: docs/running.md: "INT, TERM, HUP or QUIT at any launcher ends it too, within seconds."
# Cause: They went on passing the order to stop to the machine that had left.
. "$(dirname "$0")/../../lib.sh"
hosts 3
for m in 0 1 2; do
  nsenter --net="/run/netns/$net-$m" timeout --foreground -s KILL 60 "$orrery" run --machines 3 --spare-machines 1 --machine-index $m --meet "$(address 0):7000" \
    --on-failure rerun --error-deadline 3600 -- sh -c "trap 'sleep 1; exit' TERM; touch $work/\$ORRERY_RANK; sleep 90 & wait" &
  launchers[m]=$!
done
until [ -e "$work/0" ] && [ -e "$work/1" ]; do ((SECONDS < 25)) || cannot "the ranks did not start"; sleep 0.1; done
kill -TERM "${launchers[2]}"
statuses=
for m in 0 1 2; do wait "${launchers[m]}"; statuses+=" $?"; done
[ "$statuses" = " 143 143 143" ] || broken "the launchers gave$statuses after $SECONDS s"
held "all launchers gave 143 after $SECONDS s"
