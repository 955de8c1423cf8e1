#!/usr/bin/env bash
# No bug: a team loses a rank in a job of over 64 machines and over 128 ranks.
# Promise: docs/recovery.md: the next generation starts from a whole checkpoint, none older than a confirmed one, and a team that finishes gives the status 0.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
machines=66
slots=$((2 * (machines - 1)))
timeout -k 5 90 "$orrery" run --machines $machines --ranks-per-machine 2 --spare-machines 1 --on-failure recover \
  -- "$work/ranks" > "$work/said" 2> "$work/errors" < /dev/null
status=$?
right=$(grep -cx right "$work/said")
((right == slots && status == 0)) && ! grep -qvx right "$work/said" ||
  broken "$right of $slots ranks finished, and the status was $status: $(grep -hvx right "$work/said" "$work/errors" | head -n 1)"
(($(grep -cx "the victim ends" "$work/errors") == 1)) || broken "the team started afresh, though a checkpoint was confirmed"
held "on $machines machines, all $slots ranks finished from a confirmed checkpoint"
