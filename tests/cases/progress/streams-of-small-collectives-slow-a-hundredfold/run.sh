#!/usr/bin/env bash
# Bug: In a loop of MPI_Bcast or MPI_Reduce with 8 B, the members that only send get ahead of a late one. Once they have filled its budget, each round takes that member a
#   round trip through the agents, on one machine too. So does a loop of MPI_Mprobe, or one that takes two senders' messages in turn.
# Found by: the independent test of stress and long jobs, by a model.
# Kind: other
# Takes: plain use
# Promise: The brief: tiny messages don't "pay for a handshake they don't need". (B3, B16, M12)
# Cause: That of stream-of-small-messages-slows-a-hundredfold.
# Fix: Collect the declined payloads that follow the ones being received.
# With CONTROL=1, the budget holds all the messages.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
[ -z "${CONTROL:-}" ] || export ORRERY_UNEXPECTED_BYTES=256M
figures=
for stage in "broadcast --machines 2" "reduce --machines 2" "reduce --ranks-per-machine 2" "claim --machines 2" "send --machines 3"; do
  read -r kind option count <<< "$stage"
  rate=$(timeout 100 "$orrery" run "$option" "$count" -- "$work/ranks" "$kind" 300000 2> "$work/errors" < /dev/null)
  [[ $rate =~ ^[0-9]+$ ]] || cannot "the job ($stage) did not end: $(tail -n 1 "$work/errors")"
  ((rate >= 40)) || broken "the slowest 100,000 rounds ($stage) went at $rate a millisecond"
  figures+=" $rate"
done
held "the slowest 100,000 rounds of each job went at so many a millisecond:$figures"
