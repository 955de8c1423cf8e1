#!/usr/bin/env bash
# Bug: Machine 0's interface is down for 13 s. About 2 s after it is back, the hub says that a live machine "is gone", and stops the job with the status 1.
# Found by: the independent test of teams and the operator's tools, by a model.
# Kind: false error
# Takes: one fault
# Promise: docs/running.md: the launchers wait for 15 s, "so that a shorter cut changes no status". (R33)
# Cause: Uplink::keep_connected ends its dials as soon as it hears the hub on the old connection. The hub's pulses were never sent, so they flow at once,
#   while the other direction is still in TCP's back-off, past the hub's limit of 15 s.
#   With CONTROL=1 the cut lasts 4 s, so the back-off ends in time.
. "$(dirname "$0")/../../lib.sh"
machines=14
cut=${CUT:-13.3}; [ -z "${CONTROL:-}" ] || cut=4
hosts $machines

# Sets `length` and `statuses`.
stage() {
  local launchers=() began m launcher
  statuses=
  : > "$work/log"
  for ((m = 0; m < machines; ++m)); do
    on $m timeout -k 2 60 "$orrery" run --pmix off --machines $machines --machine-index $m --meet "$(address 0):$1" \
      -- sh -c 'echo started; sleep 17' >> "$work/log" 2>&1 < /dev/null &
    launchers+=($!)
    sleep 0.07 # The launchers' timers then have all phases.
  done
  timeout 20 sh -c "until [ \$(grep -c started '$work/log') = $machines ]; do sleep 0.05; done" || cannot "the job did not start"
  sleep 1
  began=$(date +%s%3N)
  ip -n "$net-0" link set eth0 down
  sleep $cut
  ip -n "$net-0" link set eth0 up
  # The cut is over once a new connection to the meeting gets through.
  until on 1 timeout 0.1 bash -c "exec 3<> /dev/tcp/$(address 0)/$1" 2> /dev/null || (($(date +%s%3N) - began > 15000)); do :; done
  length=$(($(date +%s%3N) - began))
  for launcher in "${launchers[@]}"; do wait "$launcher"; statuses+=" $?"; done
  grep -v started "$work/log"
}

# The kernel may take a further second to bring a link back. A failure after so long a cut is staged again,
# as it is either beyond the promise or the bug of cut-of-nearly-15-s-stops-the-job.
for port in 7000 7001 7002 7003 7004; do
  stage $port
  [ -n "${statuses//[ 0]/}" ] || held "after a cut of $length ms, the statuses were$statuses"
  ((length >= ${LONGEST_MS:-13800})) || broken "after a cut of $length ms, the statuses were$statuses"
done
cannot "the path never came back in time"
