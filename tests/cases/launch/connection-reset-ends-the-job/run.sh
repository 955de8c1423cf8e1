#!/bin/bash
# Bug: A job runs on two real machines with the default policy. The TCP connections between them are reset once, as by a firewall or a NAT that has lost
#   its state. Both machines are alive and can reach each other at once. The agents mend their own connections, but the launchers take the reset of
#   theirs for a failure, and kill every rank. A reset while the machines meet ends that launcher too, under any policy.
# Promise: docs/contract.md 4: "A pause or cut of up to 2 s, or a connection reset between live peers, causes no error, loss or duplicate."
#   docs/running.md has `stop` end a job only "after a failure or a killed launcher", or when "a machine falls silent".
# Cause: Not traced. From outside, a launcher treats the end of its connection to the meeting as the end of the launcher at the other side.
# Fix: Dial the meeting again after a reset, and stop the job only if the other launcher refuses or stays away. Not tried. The control resets every
#   connection but the launchers'.
. "$(dirname "$0")/../../lib.sh"
native steps.cpp
hosts 2

# play PORT FILTER: runs the job, resets the connections that pass the filter, and prints how many ranks finished and the launchers' statuses.
play() {
  local log=$work/log-$1 launchers=() statuses= m
  for m in 0 1; do
    on $m timeout 40 "$orrery" run --machines 2 --machine-index $m --meet "$(address 0):$1" -- "$work/steps" >> "$log" 2>&1 < /dev/null &
    launchers+=($!)
  done
  timeout 20 sh -c "until grep -q running '$log' 2> /dev/null; do sleep 0.05; done"
  on 1 ss -HK -t state connected "dst $(address 0) $2" > "$work/reset-$1" 2> /dev/null
  for m in 0 1; do wait "${launchers[m]}"; statuses+=" $?"; done
  echo "$(grep -c finished "$log") ranks finished, statuses$statuses"
}
control=$(play 7000 "and dport != :7000")
[ -s "$work/reset-7000" ] || cannot "no connection could be reset"
[ "$control" = "2 ranks finished, statuses 0 0" ] || cannot "the control gave: $control"
outcome=$(play 7001 "")
cat "$work/log-7001"
[ "$outcome" = "$control" ] || broken "after one reset, $outcome"
held "$outcome"
