#!/usr/bin/env bash
# Bug: Two launchers of one host meet at `localhost`, which means both 127.0.0.1 and ::1, as on Debian. Machine 0's agent says that it is at 127.0.0.1, but it
#   listens at every address of the host, and another host can connect to it. The same holds for any name of both families, so an agent that should be on a
#   cluster's private network is on the head node's public one too. A caller still needs the secret.
# Found by: the independent test of the operator's side, by a model.
# Kind: other
# Takes: plain use
# Promise: docs/running.md: "Each agent listens at the address by which its machine reached the meeting", and "`--verbose` prints it". (R16)
# Cause: Since 79451d34, Coordinator::start_machines in src/launch/coordinator.cpp gives the agent the wildcard address if the meeting has both families.
#   With CONTROL=1 the name has only its IPv4 address.
. "$(dirname "$0")/../../lib.sh"
hosts 2
on 0 ip -6 address show dev lo | grep -q ::1 || lacks "IPv6"
echo '127.0.0.1 localhost' > "$work/hosts"
[ -n "${CONTROL:-}" ] || echo '::1 localhost' >> "$work/hosts"
for m in 0 1; do
  on 0 unshare --mount sh -c "mount --bind $work/hosts /etc/hosts && exec \"\$@\"" - \
    timeout -k 2 30 "$orrery" run -v --machines 2 --machine-index $m --meet localhost:7000 -- sleep 20 > "$work/log-$m" 2>&1 < /dev/null &
done
for ((i = 0; i < 500; ++i)); do grep -qs 'rank 0 is process' "$work/log-0" && break; sleep 0.02; done
cat "$work/log-0"
at=$(sed -n 's/.*agent of machine 0 is process .* at //p' "$work/log-0")
[ -n "$at" ] || cannot "the job did not start"
! on 1 timeout 3 bash -c "exec 3<> /dev/tcp/$(address 0)/${at##*:}" 2> /dev/null || broken "another host has connected to an agent that is said to be at ${at%:*}"
held "the agent is only at ${at%:*}"
