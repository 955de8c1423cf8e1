#!/bin/bash
# Bug: A collective fails on one communicator, and those of another fail too, though its calls are right. Both have numbers beyond 32.
#   The program looks for two sets of members that fit today's hash.
# Found by: the review of the design, by a model.
# Promise: docs/mpi.md, After a loss: "A communicator that has lost nobody doesn't fail".
# Cause: The context of a communicator's collectives is a hash of its members and its number, and nothing kept two from getting the same.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 120 "$orrery" run --ranks-per-machine 8 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
! grep -q ^wrong "$work/job" || broken "a sound communicator's barrier failed"
(($(grep -c ^through "$work/job") == 8)) || broken "a member hung or crashed"
held "the sound communicator went on"
