#!/bin/bash
# Bug: A job without MPI reads its input from a FIFO, which the user fills with a serial tool that is built on MPI: `./producer > input & orrery run -- ./script`.
#   Every rank gets the right answer and ends with 0, but the job ends with 1, saying that the producer's "wrapper has removed the PMIX_* or PMI_* variables".
#   No rank has started the producer, and it has no wrapper. At 1eade504 the job ended with 0.
# Found by: the independent test of the fixes to the launcher, by a model.
# Kind: false error
# Takes: plain use
# Promise: docs/running.md: the search "leaves alone a program that never calls `MPI_Init`", and a job whose ranks all succeed ends with 0.
# Cause: find_outsiders in src/launch/mpi/singleton_search.cpp takes any process that writes to a pipe of a rank for one that a daemon has started for that rank, even
#   if it is older than the launcher. SingletonSearch::conclude then fails the job.
# Fix: Pass over a process that started before the rank did, or whose parent is an ancestor of the launcher.
# Seen: 6 of 6 runs. The control, with a producer without MPI: 0 of 3. At 1eade504: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program producer.c
mkfifo "$work/input"
producer=("$work/producer")
[ -z "${CONTROL:-}" ] || producer=(sh -c 'sleep 2; echo 42')
OMPI_MCA_ess_singleton_isolated=1 OMPI_MCA_btl=self timeout 20 "${producer[@]}" > "$work/input" &
said=$(timeout 20 "$orrery" run --ranks-per-machine 2 -- sh -c '[ "$ORRERY_RANK" != 0 ] || cat "$0"' "$work/input" 2>&1 < /dev/null)
status=$?
wait
[[ $said == *42* ]] || cannot "the input did not arrive: $said"
[ $status = 0 ] || broken "status $status: ${said//$'\n'/; }"
held "the job read its input and ended with 0"
