#!/usr/bin/env bash
# Bug: Three hosts know machine 0's name by an IPv4 and an IPv6 address, as from DNS, and all reach each other over IPv4. Machine 2 has no IPv6. The meeting
#   fills and the job starts, and after about 3 s the sound machines 1 and 2 lose each other. An agent blames a firewall, of which there is none.
# Found by: the independent test of the operator's side, by a model.
# Kind: false loss
# Takes: one host without IPv6 among three, and no option but `--meet NAME`
# Promise: docs/running.md: "Run the same command once on each machine". docs/contract.md 4: errors are for crashed or cut-off peers. The page does ask that
#   machines "reach each other at their own addresses", but Orrery has chosen those.
# Cause: 79451d34 lets the meeting take both families, and Hub::own_address in src/launch/hub.cpp moves machine 0 to IPv4 if one machine has come that way.
#   The other machines that have both keep the IPv6 address by which they came, to which machine 2 can send nothing. The case
#   meeting-listens-at-only-one-address-of-its-name has only two machines, and runs for 1 s.
# Fix: Have those machines come again over IPv4. Or else refuse the job at the meeting, with the reason.
#   With CONTROL=1 machine 2 has IPv6 too.
. "$(dirname "$0")/../../lib.sh"
native ../../common/timed-sums/ranks.cpp
hosts 3
for m in 0 1 ${CONTROL:+2}; do on $m ip address add "fd00::$((m + 1))/64" dev eth0 nodad || lacks "IPv6"; done
printf '%s first\n' "$(address 0)" fd00::1 > "$work/hosts"
for m in 0 1 2; do
  on $m unshare --mount sh -c "mount --bind $work/hosts /etc/hosts && exec \"\$@\"" - \
    timeout -k 2 40 "$orrery" run -v --machines 3 --machine-index $m --meet first:7000 -- "$work/ranks" 7 > "$work/log-$m" 2>&1 < /dev/null &
  launcher[m]=$!
done
for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done
grep -hv 'rank . is process' "$work"/log-?
[ "${statuses[*]}" != "2 2 2" ] || held "the launchers refused to start such a job"
[ "${statuses[*]}" = "0 0 0" ] || broken "a job with no fault ended with ${statuses[*]}"
held "70 rounds succeeded"
