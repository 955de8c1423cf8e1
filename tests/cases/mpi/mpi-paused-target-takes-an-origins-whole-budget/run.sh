#!/bin/bash
# Bug: While one target is paused amid a long accumulate, the origin's accesses to all other targets of that window wait, for the whole pause.
#   With CONTROL=1 nobody talks to the paused rank.
# Found by: the independent test of MPI, by a model.
# Promise: 5, and 4: "Peers that were not involved carry on throughout".
# Cause: One target could hold all of the budget in `Origin::has_room` (src/mpi/osc/origin.cpp).
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c -pthread
said=$(ORRERY_ALLOW_STOPPED=on timeout -k 2 60 "$orrery" run --machines 3 -- "$work/ranks" < /dev/null) || cannot "the job failed"
[[ $said != bad:* ]] || broken "$said"
[[ $said == good:* ]] || cannot "the job gave no verdict"
held "$said"
