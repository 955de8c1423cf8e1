#!/bin/bash
# Bug: An MPI job runs on Open MPI's TCP transport. Another user of one of its hosts, without the secret, sends one byte to a rank's port, and the
#   job hangs. Where the kernel refuses a filter of addresses, any host can do so.
# Found by: the review of known issues, by a model.
# Kind: security
# Takes: --mpi-transport open-mpi, and a local user
# Promise: docs/security.md: "Orrery keeps outsiders out of a job".
# Cause: Only the caller's address was checked.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../../mpi/another-host-stalls-an-mpi-job/ranks.c
hosts 1
on 0 timeout -k 5 30 "$orrery" run --mpi-transport open-mpi --machines 2 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null &
job=$!
for _ in {1..400}; do [ "$(grep -sc '^ready' "$work/job")" = 2 ] && break; sleep 0.05; done
ends=$(on 0 ss -4Hltnp | awk '/"ranks"/ { sub(/.*:/, "", $4); print $4 }')
[ -n "$ends" ] || cannot "the ranks have no port"
for port in $ends; do
  on 0 setpriv --reuid 65534 --regid 65534 --clear-groups bash -c "exec 3<> /dev/tcp/127.0.0.1/$port && printf x >&3 && exec sleep 60" &
done
wait $job || broken "one byte from another user: a job of 3 s had not ended well after 30 s"
held "the job ended with 0"
