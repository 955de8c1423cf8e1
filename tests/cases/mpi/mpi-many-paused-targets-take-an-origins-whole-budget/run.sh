#!/bin/bash
# Bug: While 34 targets are paused amid accumulates, the origin's accesses to the window's other targets wait for the whole pause.
#   With CONTROL=1 nobody talks to the paused ranks.
# Found by: the independent test of a fix, by a model.
# Promise: 5, and 4: "Peers that were not involved carry on throughout".
# Cause: Together they hold twice the budget, beyond which `Origin::has_room` (src/mpi/osc/origin.cpp) refuses every target.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c -pthread
said=$(ORRERY_ALLOW_STOPPED=on timeout -k 2 120 "$orrery" run --ranks-per-machine 36 -- "$work/ranks" < /dev/null) || cannot "the job failed"
[[ $said != bad:* ]] || broken "$said"
[[ $said == good:* ]] || cannot "the job gave no verdict"
held "$said"
