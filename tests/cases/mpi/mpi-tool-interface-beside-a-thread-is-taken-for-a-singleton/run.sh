#!/bin/bash
# Bug: An MPICH program that uses only the tool interface, and never calls MPI_Init, is still killed behind `env -i` if it has a second thread of its own.
#   The job ends with 1, and the launcher says that it "would run MPI as a job of one rank".
# Found by: the independent test of the fixes to the launcher, by a model.
# Kind: false error
# Takes: an unusual setting (a wrapper that clears the environment, around a threaded program that uses only MPI_T)
# Promise: docs/running.md, MPI programs: the watch "leaves alone a program that never calls `MPI_Init`".
# Cause: The fix of mpi-tool-interface-is-taken-for-a-singleton, SingletonSearch::explain in src/launch/mpi/singleton_search.cpp, takes any thread or socket
#   for a sign of MPI_Init.
# Fix: Ask for a sign that the program can't give by itself, such as the name of one of MPI's threads.
# Seen: 4 of 4 runs. The control, without the thread: 0 of 2. At 1eade504: 2 of 2.
. "$(dirname "$0")/../../lib.sh"
mpicc.mpich -O1 -pthread "$here/settings.c" -o "$work/settings" || cannot "no MPICH"
arguments=(threaded)
[ -z "${CONTROL:-}" ] || arguments=()
said=$(timeout -k 5 20 "$orrery" run --machines 2 -- env -i "$work/settings" "${arguments[@]}" 2>&1 < /dev/null)
status=$?
[[ $said != *"as a job of one rank"* ]] || broken "a job that never called MPI_Init was stopped, with the status $status"
[[ $status = 0 && $said == *" settings"*" settings"* ]] || cannot "the job ended with $status for another reason: $said"
held "both ranks finished"
