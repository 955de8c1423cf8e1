#!/bin/bash
# Bug: On Open MPI's own transports, threads call MPI_Intercomm_create with tags of their own on one bridge, which is what the tag is for. A message on
#   a new intercommunicator then arrives on the local communicator instead, where a receive can take it. Over Orrery the program runs.
# Found by: the independent test of the fixes to MPI, by a model.
# Kind: wrong answer
# Takes: plain use, with threads
# Promise: docs/mpi.md: on both transports, "threads may make communicators in any order".
# Cause: By reading: only the search in src/mpi/hook/numbering.cpp has the program's tag. In ompi_comm_activate the leaders still meet with one fixed tag,
#   so one thread's making ends on the word of another's, before the other group has added the communicator. The parent still holds its number then.
# Fix: Have the groups meet once more with `leaders_tag`, after ompi_comm_activate.
# Seen: 12 of 13 runs. The control, with a bridge for each thread: 0 of 6.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
said=$(OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 60 "$orrery" run --mpi-transport "${TRANSPORT:-open-mpi}" --machines 2 --ranks-per-machine 2 \
  -- "$work/ranks" 2>&1 < /dev/null)
status=$?
grep ^lost <<< "$said" && broken "a message on a new intercommunicator did not arrive in 5 s"
((status == 0)) || broken "the job ended with status $status: $said"
held "all messages on 12,000 intercommunicators arrived"
