#!/bin/bash
# Bug: All hosts know machine 0's name by an IPv4 and an IPv6 address, as from DNS. Machine 1 has no IPv6. The meeting never fills, though the two reach each
#   other over IPv4: machine 1 says "nobody answers" until its time is up.
# Found by: the independent test of the fixes to the launcher, by a model.
# Promise: docs/running.md: "Machine 0 listens at `--meet`, and the others keep dialling it".
# Cause: The fix of meeting-by-name-never-fills-over-ipv6 covers only a name that means loopback on machine 0. For any other, open_meeting_point in
#   src/launch/acceptor.cpp listens at the first address alone.
. "$(dirname "$0")/../../lib.sh"
native ../../common/timed-sums/ranks.cpp
hosts 2
on 0 ip address add fd00::1/64 dev eth0 nodad || cannot "no IPv6"
[ -z "${CONTROL:-}" ] || on 1 ip address add fd00::2/64 dev eth0 nodad
printf '%s first\n' "$(address 0)" fd00::1 > "$work/hosts"
machine() {
  on "$1" unshare --mount sh -c "mount --bind $work/hosts /etc/hosts && exec \"\$@\"" - \
    timeout -k 2 20 "$orrery" run --machines 2 --machine-index "$1" --meet first:7000 --meet-timeout 5 -- "$work/ranks" 1 2>&1 < /dev/null
}
machine 0 &
said=$(machine 1)
status=$?
wait
[[ $said != *"nobody answers"* ]] || broken "$said"
[ $status = 0 ] || broken "the machines met, and the job ended with $status: $said"
held "the machines met"
