#!/bin/bash
# Bug: One member gives a nonblocking or persistent reduction, with an operator of the program's, a wrong length on the other side of the limit by
#   which the call is routed. The members wait for each other for ever.
# Found by: the author of the routing, a model.
# Promise: docs/mpi.md: members that disagree on a length get an error.
# Cause: Each member chooses between messages and one of Orrery's collectives by its own length, and the two never meet. With CONTROL=1 all agree.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
for shape in --machines --ranks-per-machine; do
  timeout -k 2 60 "$orrery" run $shape 3 -- "$work/ranks" > "$work/job" 2>&1 < /dev/null
  ! grep ^wrong "$work/job" || broken "a right call failed, or one succeeded with the values of another"
  (($(grep -c ^through "$work/job") == 3)) || { cat "$work/job"; broken "a member hung or crashed, with $shape 3"; }
done
held "no call hung, and no two were mixed"
