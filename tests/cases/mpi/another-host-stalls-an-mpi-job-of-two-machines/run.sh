#!/usr/bin/env bash
# Bug: An MPI job of two machines runs on Open MPI's TCP transport. A third host, without the secret, sends one byte to a rank's port and
#   keeps the connection open. The job hangs for as long as it does.
# Promise: docs/security.md: "Orrery keeps outsiders out of a job".
# Cause: Open MPI accepts any connection, and waits for the rest of its greeting.
# Fix: src/mpi/coll/ports.cpp has the kernel drop what comes to those ports from any address but those of the job's hosts.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpicc.openmpi "$here/../another-host-stalls-an-mpi-job/ranks.c" -o "$work/ranks" || cannot "ranks.c does not compile"
hosts 3
launchers=()
for m in 0 1; do
  on $m timeout -k 5 20 "$orrery" run --mpi-transport "$TRANSPORT" --machines 2 --machine-index $m --meet "$(address 0):7000" -- "$work/ranks" >> "$work/job" 2>&1 < /dev/null &
  launchers+=($!)
done
for _ in {1..200}; do [ "$(grep -c '^ready' "$work/job")" = 2 ] && break; sleep 0.05; done
grep -q '^ready' "$work/job" || cannot "the job did not start"
# Over Orrery a rank has no port, and its agent's stands in.
if [ "$TRANSPORT" = orrery ]; then owner=orrery-agent; else owner=ranks; fi
ports=$(on 0 ss -Hltnp | awk -v owner="\"$owner\"" '$0 ~ owner { sub(/.*:/, "", $4); print $4 }' | sort -u)
[ -n "$ports" ] || cannot "the rank has no port"
for port in $ports; do
  on 2 timeout 40 bash -c "exec 3<> /dev/tcp/$(address 0)/$port && printf x >&3 && exec sleep 40" 2> /dev/null &
done
for launcher in "${launchers[@]}"; do
  wait "$launcher" || broken "one byte from another host: a job of 3 s had not ended well after 20 s"
done
held "the job ended with 0"
