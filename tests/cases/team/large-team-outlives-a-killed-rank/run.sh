#!/usr/bin/env bash
# No bug: a team loses a rank in a job of over 64 machines and over 128 ranks.
# Promise: docs/recovery.md: the next generation starts from a whole checkpoint, none older than a confirmed one, and a team that finishes gives the status 0.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
machines=66
slots=$((2 * (machines - 1)))
timeout -k 5 90 "$orrery" run --machines $machines --ranks-per-machine 2 --spare-machines 1 --on-failure recover \
  -- "$work/ranks" "$work/killed" > "$work/said" 2> "$work/errors" < /dev/null
status=$?
right=$(grep -cx right "$work/said")
((right == slots && status == 0)) && ! grep -qvx right "$work/said" ||
  broken "$right of $slots ranks finished, and the status was $status: $(grep -hEv '^(right|starts|confirms)' "$work/said" "$work/errors" | head -n 1)"
[ -e "$work/killed" ] || cannot "the victim was not killed"
# In the order of the generations, and each one's start before what it has confirmed.
setback=$(grep -E '^(starts|confirms) ' "$work/errors" | sort -k2,2n -k1,1r | awk '
  $1 == "confirms" && $3 > confirmed { confirmed = $3 }
  $1 == "starts" && $3 < confirmed { print "generation " $2 " started from step " $3 ", though step " confirmed " was confirmed"; exit }')
[ -z "$setback" ] || broken "$setback"
held "on $machines machines, all $slots ranks finished from a confirmed checkpoint"
