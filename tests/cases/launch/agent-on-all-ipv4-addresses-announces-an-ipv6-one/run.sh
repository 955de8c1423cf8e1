#!/usr/bin/env bash
# Bug: Three hosts have IPv4 and IPv6, and know machine 0's name by both, as from DNS. Each launcher gets `--listen 0.0.0.0:7001`, the usual way to fix the port
#   for a firewall. The meeting fills and the job starts, but every agent announces an IPv6 address at which it doesn't listen. After about 4 s all sends fail
#   with "its machine cannot be reached", and the job ends with 1. Nothing names the cause. It is enough that one machine has that option.
# Found by: the independent test of the operator's tools, by a model.
# Kind: false loss
# Takes: a name with both families, and `--listen 0.0.0.0:PORT`
# Promise: docs/running.md: "`--listen HOST[:PORT]` chooses another" address. docs/contract.md 4: errors are for crashed or cut-off peers. (R16, B12)
# Cause: open_post in src/launch/seat.cpp binds the IPv4 wildcard, and then fills in `reachable.host` whatever its family. The meeting prefers IPv6.
#   Hub::hand_out_table_if_all_are_here does the same for machine 0, with own_address.
#   With CONTROL=1 the name has only its IPv4 address, and the same commands succeed. So they do with `--listen [::]:7001`.
. "$(dirname "$0")/../../lib.sh"
native ../../common/timed-sums/ranks.cpp
hosts 3
for m in 0 1 2; do on $m ip address add "fd00::$((m + 1))/64" dev eth0 nodad || lacks "IPv6"; done
echo "$(address 0) first" > "$work/hosts"
[ -n "${CONTROL:-}" ] || echo "fd00::1 first" >> "$work/hosts"
# job EXPECTED MEETING_OF_MACHINE_0 MEETING_OF_THE_OTHERS MACHINES_WITH_THE_OPTION
job() {
  local m meet listen statuses=()
  for m in 0 1 2; do
    meet=$3 listen=
    ((m != 0)) || meet=$2
    [[ $4 != *$m* ]] || listen="--listen 0.0.0.0:7001"
    on $m unshare --mount sh -c "mount --bind $work/hosts /etc/hosts && exec \"\$@\"" - timeout -k 2 40 \
      "$orrery" run -v --machines 3 --machine-index $m --meet "$meet:7000" $listen -- "$work/ranks" 5 > "$work/log-$m" 2>&1 < /dev/null &
    launcher[m]=$!
  done
  for m in 0 1 2; do wait "${launcher[m]}"; statuses+=($?); done
  grep -hv 'rank . is process' "$work"/log-?
  [ "${statuses[*]}" = "$1 $1 $1" ] || broken "with the option on $4 and the meeting at $2 and $3, the job ended with ${statuses[*]}"
  (($1 == 0)) || grep -q 'takes only IPv4' "$work/log-1" || broken "the refusal gave no reason"
}
job 0 first first 012
job 0 first first 0
job 0 first first 2
job 2 '[fd00::1]' '[fd00::1]' 012
job 2 '[::]' '[fd00::1]' 0
held "each job succeeded, or was refused with the reason"
