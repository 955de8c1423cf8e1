#!/usr/bin/env bash
# Bug: A user exports a strong ORRERY_SECRET and runs `mpirun --host first,second ./app` on the first host. mpirun passes that variable to
#   the local ranks only. The agent of every other host then listens on the network with a key of 32 zero bytes, and admits anybody as a
#   member. `Job::join` succeeds everywhere, and nothing warns. The hosts cannot talk to the first one either.
# Promise: docs/contract.md: "Only members of the job, holding its secret, can talk to an agent." docs/running.md: under PMIx the secret is
#   "random, passed through PMIx", "unless ORRERY_SECRET is set".
# Cause: src/bootstrap/pmix_client.cpp:134 leaves the secret in the notice of rank 0 at its default, all zeroes, if rank 0 has the variable.
#   Line 170 takes that field as the secret in any rank that lacks the variable.
# Fix: Say in the notice that the user gave the secret, with a proof of it, and fail the join at every rank if one lacks it or differs. Or
#   always publish it, which was tried and makes the case pass. With CONTROL=1 mpirun gets `-x ORRERY_SECRET`, and it passes too.
. "$(dirname "$0")/../../lib.sh"
command -v mpirun.openmpi > /dev/null || lacks "mpirun"
native ranks.cpp
hosts 3

# Stands in for ssh, which passes no variables on.
cat > "$work/remote-shell" << END
#!/bin/sh
shift
exec env -i PATH="\$PATH" HOME="$work" TMPDIR="$work" nsenter --net=/run/netns/$net-1 unshare --uts sh -c "hostname second; \$*"
END
chmod +x "$work/remote-shell"

# `hosts` has exported a strong ORRERY_SECRET.
TMPDIR=$work on 0 timeout 60 mpirun.openmpi --allow-run-as-root --bind-to none --mca plm_rsh_agent "$work/remote-shell" \
  ${CONTROL:+-x ORRERY_SECRET} --host "$(address 0),$(address 1)" -n 2 "$work/ranks" "$work/done" > "$work/job" 2>&1 < /dev/null &
job=$!
for _ in {1..300}; do [ "$(grep -c -e '^joined' -e '^refused' "$work/job" 2> /dev/null)" = 2 ] && break; sleep 0.05; done
port=$(on 1 ss -Hltnp | sed -n '/"orrery-agent"/s/.*:\([0-9]*\) .*/\1/p' | head -n 1)
[ -z "$port" ] || on 2 env -u ORRERY_SECRET timeout 10 /usr/bin/python3 "$here/outsider.py" "$(address 1)" "$port" > "$work/outsider"
# The agent's plan starts with its key. This still tells if the handshake has changed.
agent=$(on 1 ss -Hltnp | sed -n 's/.*"orrery-agent",pid=\([0-9]*\).*/\1/p' | head -n 1)
zero=$(cmp -s -n 32 "/proc/$agent/fd/3" /dev/zero && echo yes)
touch "$work/done"
wait $job
cat "$work/job" "$work/outsider" 2> /dev/null

grep -q '^refused' "$work/job" && [ -z "$port" ] && held "the job was refused"
[ -n "$agent" ] || cannot "the second host's agent was not found"
grep -q ADMITTED "$work/outsider" && broken "1 of 2 agents admitted another host that holds no secret"
[ -z "$zero" ] || broken "1 of 2 agents ran with a key of zeroes"
held "the outsider was turned away"
