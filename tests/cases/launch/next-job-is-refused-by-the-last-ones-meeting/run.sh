#!/usr/bin/env bash
# Bug: Each machine runs two jobs one after the other, with the same --meet and a new secret for each, as docs/security.md advises. The first fails, and
#   machine 0's rank uses a second of its grace. Machine 1's next launcher dials the old meeting point, gives up at once with "the other side holds a
#   different secret", and exits with 1. Machine 0's then waits out its --meet-timeout. No two launchers of one job ever differed.
# Promise: docs/running.md: "Run the same command once on each machine, in any order", and "the others keep dialling it for --meet-timeout seconds". (R10)
# Cause: src/launch/seat.cpp, reach, gives up at the first wrong answer, while machine 0 listens at --meet until it exits (hub.cpp keeps its reception
#   after the verdict). Hub::admit lets a late caller go on dialling only if it has the same secret. With CONTROL=1 both jobs have the same one.
. "$(dirname "$0")/../../lib.sh"
hosts 2
run() { local m=$1; shift; on $m timeout 20 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):7000" --meet-timeout 5 -- "$@"; }
for m in 0 1; do
  {
    run $m sh -c '[ $ORRERY_RANK = 1 ] && { sleep 0.5; exit 3; }; trap "sleep 1; exit" TERM; sleep 10 & wait'
    [ -n "${CONTROL:-}" ] || ORRERY_SECRET+=second
    run $m true
  } > "$work/machine$m" 2>&1 &
  script[m]=$!
done
for m in 0 1; do wait "${script[m]}"; statuses+=($?); done
grep -hv 'status 3' "$work"/machine?
[ "${statuses[*]}" = "0 0" ] || broken "the second job never started, and its launchers exited with ${statuses[*]}"
held "the second job ran"
