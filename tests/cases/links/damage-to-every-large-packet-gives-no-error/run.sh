#!/bin/bash
# Bug: The path between two machines damages every large packet, and TCP's checksum passes it. The agents reconnect thousands of times a
#   second. Errors come late or never, and after a short spell of this, blocks stay stuck for seconds more.
# Promise: docs/contract.md 1: damage "costs only time, unless nothing gets through, which is a cut", and 4 on cuts.
# Cause: Heartbeats pass and TCP delivers bytes, so no lease ends and nothing counts as stalled.
# shellcheck source=tests/cases/lib.sh
. "$(dirname "$0")/../../lib.sh"
native case.cpp
hosts 2

await() { timeout 30 sh -c "until [ -e '$1' ]; do sleep 0.02; done" || cannot "the job never reached $1"; }
dials() { for m in 0 1; do on $m cat /proc/net/snmp; done | awk '/^Tcp: [0-9]/ { sum += $6 } END { print sum }'; }

# trial LENGTH SECONDS OUTCOME MILLISECONDS: both ranks must have that outcome in that time.
port=7000
trial() {
  local stage=$work/$((++port)) before outcome took
  mkdir "$stage"
  for m in 0 1; do
    on $m timeout 60 "$orrery" run --pmix off --machines 2 --machine-index $m --meet "$(address 0):$port" --on-failure continue \
      -- "$work/case" "$stage" "$1" >> "$stage/log" 2>&1 < /dev/null &
  done
  await "$stage/ready"
  before=$(dials)
  on hub nft -f - <<< "table bridge faults {
    chain c { type filter hook forward priority 0; meta l4proto tcp meta length > 1400 @th,4000,16 set 0xffff; }
  }" || lacks "nftables"
  if [ "$3" = error ]; then await "$stage/sent" && await "$stage/received"; else sleep "$2"; fi
  heal
  touch "$stage/end"
  await "$stage/sent" && await "$stage/received"
  local dialled=$(($(dials) - before))
  touch "$stage/over"
  wait
  grep -q 'damaged bytes' "$stage/log" || cannot "nothing was damaged"
  [ "$(grep -cE '^(done|error|wrong) ' "$stage/log")" = 2 ] || cannot "$(cat "$stage/log")"
  while read -r outcome took; do
    echo "$1 bytes, damage for $2 s: $outcome after $took ms, with $dialled dials"
    [[ $outcome == "$3" && $took -le $4 ]] || broken "messages of $1 bytes ended with '$outcome' after $took ms"
  done < <(grep -E '^(done|error|wrong) ' "$stage/log")
  ((dialled < 1000)) || broken "with messages of $1 bytes, the agents dialled $dialled times"
}

for length in 4000000 6000; do
  trial $length 10 error 5000
  trial $length 1.5 "done" 3500
done
held "lasting damage gave errors within 5 s, and a short spell gave none"
