#!/bin/bash
# Bug: A rank connects to the port for MPI_Init and hangs up, as libpmix does when a signal interrupts it. The launcher says that it has refused
#   another user's process. With CONTROL=1 the rank doesn't call.
# Found by: the independent test of the clients and connectors, by a model.
# Promise: The launcher's messages are true.
# Cause: The kernel names no owner of a closed socket, and that was taken for another user.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../mpi-publish-name-fails/publish.c
calls=20
[ -z "${CONTROL:-}" ] || calls=0
# shellcheck disable=SC2016 # The rank's shell expands these.
timeout -k 2 60 "$orrery" run -- bash -ec 'for ((call = 0; call < $1; ++call)); do : <> "/dev/tcp/${PMI_PORT/://}"; done; "$0" || [ $? = 9 ]' \
  "$work/publish" $calls > "$work/said" 2>&1 < /dev/null || cannot "the job failed: $(cat "$work/said")"
! grep "another user" "$work/said" || broken "the launcher blamed another user"
held "nobody was blamed"
