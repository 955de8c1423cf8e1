#!/usr/bin/env bash
# Bug: A simulated machine is frozen while it prints, which it does most of the time behind a slow reader. The team gives its slot to a spare, as it should.
#   But no other machine can print any more, though the reader takes all that comes. Their ranks block in printf, and the job hangs for good.
# Found by: the independent test of the operator's tools, by a model.
# Promise: docs/recovery.md: "A team lets a job carry on when ranks, agents or machines are killed, frozen or cut off." docs/contract.md: "Peers that were
#   not involved carry on throughout".
# Cause: src/launch/printer.cpp: `print` holds `ProcessLock::at_writing`, which all machines of a launcher share. A turn ends with its holder's death, but
#   not with its stop, and the coordinator continues a stopped machine only once the team has ended.
#   With CONTROL=1 a machine is frozen that waits for its turn.
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
mkfifo "$work/pipe"
{ until [ -e "$work/read" ]; do sleep 0.1; done; cat > "$work/output"; } < "$work/pipe" &
timeout 40 "$orrery" run -v --on-failure recover --machines 4 --spare-machines 1 -- "$work/ranks" > "$work/pipe" 2> "$work/log" &
job=$!
machine_of() { awk '/^PPid/ { print $2 }' "/proc/$(sed -n "s/^orrery: rank $1 is process //p" "$work/log")/status" 2> /dev/null; }
# A thread that waits for the reader is in a call whose first argument is standard output.
is_victim() {
  if grep -qs '^[0-9]* 0x1 ' /proc/"$1"/task/*/syscall; then [ -z "${CONTROL:-}" ]; else [ -n "${CONTROL:-}" ]; fi
}
victim=
for _ in {1..100}; do
  sleep 0.2
  grep -qs '^has printed' "$work/log" || continue
  sleep 1
  for rank in 0 1 2; do ! is_victim "$(machine_of $rank)" || victim=$(machine_of $rank); done
  [ -z "$victim" ] || break
done
[ -n "$victim" ] || cannot "no machine was seen to print"
kill -STOP "$victim" $(cat /proc/"$victim"/task/*/children)
touch "$work/read"
wait $job
status=$?
grep -v 'is process\|^has printed' "$work/log"
grep -q 'went back to step' "$work/log" || cannot "the team did not recover"
grep -q '^the team has finished' "$work/log" || broken "the team recovered, but had not done its 3 s of steps after 40 s (status $status)"
held "the team finished, and the job ended with $status"
