#!/bin/bash
# Bug: With `--mpi-transport open-mpi`, a collective with a bad argument hangs instead of giving its error if a member has died.
# Found by: the independent test of the fixes for Open MPI's own transports, by a model.
# Promise: docs/mpi.md: a member that fails for a bad argument gets that error.
# Cause: Probably `tell` in supervisor.cpp, which makes a blocking send to each member, also to the dead one.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 1 7 "$orrery" run --mpi-transport open-mpi --machines 4 --on-failure continue -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
cat "$work/job"
(($(grep -c ^refused "$work/job") >= 3)) || broken "a survivor's refused call did not return"
held "every refused call returned"
