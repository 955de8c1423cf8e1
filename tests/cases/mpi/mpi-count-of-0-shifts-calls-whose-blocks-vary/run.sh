#!/bin/bash
# Bug: One member wrongly gives a collective a count of 0. In MPI_Ialltoallw, among neighbours, between groups and on Open MPI's own transports, its
#   next call completes the others' earlier one. Over Orrery it waits for ever if the others have finished the call and freed the communicator.
# Found by: the author of a related fix, a model.
# Promise: docs/mpi.md: members that disagree on a length get an error, and a call with a count of 0 is a collective like any other.
# Cause: An empty block was no message, and nothing said which call a message belonged to.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.cpp -std=c++20
# rows TRANSPORT FIRST LAST CULPRIT
rows() {
  timeout -k 2 60 "$orrery" run --mpi-transport "$1" --machines 2 --ranks-per-machine 2 -- "$work/ranks" "${@:2}" > "$work/job" 2>&1 < /dev/null
  ! grep ^wrong "$work/job" || broken "a call had a wrong outcome in the rows $*"
  (($(grep -c ^through "$work/job") == 4)) || { [ "$1" = open-mpi ] && (($2 == $3)) && grep -q "counts differ.*can't go on" "$work/job"; } ||
    broken "a member hung or crashed in the rows $*: $(tail -n 3 "$work/job")"
}
rows orrery 0 63 4
rows open-mpi 0 63 4
rows orrery 0 63 3
for row in 0 1 2 4 9 32 36 45 48 56; do rows open-mpi $row $row 3; done
held "no two calls were mixed, and every member returned"
