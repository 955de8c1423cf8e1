#!/usr/bin/env bash
# Bug: An MPI job runs under `orrery run` on one host, as one machine, so it needs no network. Each rank still listens on every interface, at a
#   port from 1024 up. Another host, without the secret, sends one byte there and keeps the connection open. The job hangs for as long as it does.
# Promise: docs/security.md: "Orrery keeps outsiders out of a job", and a job on one host is protected from "Another host". The page admits the
#   open ports, but not that they stop the job. It is Open MPI's behaviour, and the launcher chooses that transport.
# Cause: src/launch/mpi/open_mpi.cpp:28-31 leaves Open MPI's TCP transport on. `btl_tcp_if_include` does not narrow where it listens, and a rank
#   that accepts a connection waits for the rest of its greeting.
# Fix: Set `btl=self,vader` for a job of one machine. That is CONTROL=1, with which the case passes. Jobs of several machines would need the
#   listeners bound or guarded.
. "$(dirname "$0")/../../lib.sh"
on_both_transports
mpicc.openmpi "$here/ranks.c" -o "$work/ranks" || cannot "ranks.c does not compile"
hosts 2
[ -z "${CONTROL:-}" ] || export OMPI_MCA_btl=self,vader
on 0 timeout 20 "$orrery" run --mpi-transport "$TRANSPORT" --ranks-per-machine 2 -- "$work/ranks" > "$work/job" 2>&1 &
job=$!
for _ in {1..200}; do [ "$(grep -c '^ready' "$work/job" 2> /dev/null)" = 2 ] && break; sleep 0.05; done
grep -q '^ready' "$work/job" || cannot "the job did not start"
for port in $(on 0 ss -Hltn | awk '{ sub(/.*:/, "", $4); print $4 }' | sort -u); do
  on 1 timeout 40 bash -c "exec 3<> /dev/tcp/$(address 0)/$port && printf x >&3 && exec sleep 40" 2> /dev/null &
done
wait $job
status=$?
((status == 0)) || broken "one byte from another host: a job of 3 s had not ended after 20 s (status $status)"
held "the job ended with 0"
