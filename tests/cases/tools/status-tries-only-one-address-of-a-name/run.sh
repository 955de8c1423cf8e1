#!/usr/bin/env bash
# Bug: A job meets at a name that has both families. One machine has no IPv6, so the job keeps to IPv4. From a further host, `orrery status --agent NAME:PORT`
#   with that same name fails with "the connection was refused or closed", as if the job had ended. `--meet` and `--rejoin` try every address of the name.
# Found by: the independent test of the operator's tools, by a model.
# Kind: false error, minor
# Takes: a name with both families, and a job on IPv4
# Promise: docs/inspecting.md: "From any other host, use `orrery status --agent HOST:PORT`". (I8)
# Cause: find_job in src/cli/status_command.cpp uses os::resolve, which gives the first address. Since 2f006a81 machine 0's agent listens at only one.
#   With CONTROL=1 the operator gives the IPv4 address.
. "$(dirname "$0")/../../lib.sh"
hosts 3
for m in 0 2; do on $m ip address add "fd00::$((m + 1))/64" dev eth0 nodad || lacks "IPv6"; done
printf '%s first\n' "$(address 0)" fd00::1 > "$work/hosts"
named() { local m=$1; shift; on $m unshare --mount sh -c "mount --bind $work/hosts /etc/hosts && exec \"\$@\"" - "$@"; }
for m in 0 1; do
  named $m "$orrery" run -v --pmix off --machines 2 --machine-index $m --meet first:7000 -- sleep 50 > "$work/log-$m" 2>&1 < /dev/null &
done
until grep -qs 'rank 0 is' "$work/log-0"; do ((SECONDS < 30)) || cannot "the job did not start"; sleep 0.1; done
port=$(sed -n 's/.*agent of machine 0 .*://p' "$work/log-0")
name=first; [ -z "${CONTROL:-}" ] || name=$(address 0)
named 2 "$orrery" status --agent "$name:$port" || broken "a running job can't be reached by the name at which it met"
held "the job was shown"
