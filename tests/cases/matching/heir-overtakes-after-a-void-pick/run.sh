#!/usr/bin/env bash
# Bug: A rank at its cap cancels a wildcard and posts one that is alike, while a sender is stopped and the control stream stalls for a second.
#   The new wildcard gets the second message of another, healthy sender before its first.
# Promise: 2, the order of one sender's messages.
# Cause: Inbox::receive called Searcher::note_arrival only for a frame of the present life. A pick that was made void so leaves its lapsed search
#   standing, which then vouches for a later pick. The controls are CONTROL=no-stop and CONTROL=unlike.
. "$(dirname "$0")/../../lib.sh"
# The pick must leave just before the lease ends, so several moments are tried.
if [ -z "${AFTER:-}" ]; then
  for after in 2.8 3.0 3.2; do AFTER=$after "$0" "$checkout" || exit; done
  exit
fi
native case.cpp
hosts 2
export STAGE=$work
await() { timeout ${2:-15} sh -c "until [ -e '$work/$1' ]; do sleep 0.02; done"; }
for m in 0 1; do
  on $m timeout 25 "$orrery" run --pmix off --machines 2 --ranks-per-machine 2 --envelope-limit 16 --machine-index $m --meet "$(address 0):7000" \
    --on-failure continue -- "$work/case" "${CONTROL:-none}" >> "$work/log" 2>&1 < /dev/null &
done
await fault || cannot "the job did not start"
# The agents' connections carry no data towards machine 0 for up to 1.8 s, around the end of the stopped rank's lease.
ports=$(on 0 ss -Htn state established "dst $(address 1) and not sport = :7000" | awk '{ sub(/.*:/, "", $3); sub(/.*:/, "", $4); print $4 " . " $3 }' | paste -sd,)
sleep $AFTER
on 0 nft -f - <<< "table ip f { chain c { type filter hook input priority 0; tcp sport . tcp dport { $ports } ip length > 52 drop; }; }" || cannot "no nftables"
touch "$work/blocked"
sleep 1.8
on 0 nft delete table ip f
await done
wait
cat "$work/log"
verdict=$(grep -m1 -E "^(held|broken|cannot): " "$work/log") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
