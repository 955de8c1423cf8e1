#!/usr/bin/env bash
# Bug: Over Orrery, a rank is killed during the last exchange of MPI_Comm_dup. The call succeeds at a survivor, and its next receive from MPI_ANY_SOURCE on the parent
#   waits for ever, though no call has told of the loss. MPI_Comm_split does the same.
# Promise: Promise 4: "It never hangs". docs/mpi.md, After a loss: such a receive fails once, "unless another call on that communicator has reported the loss by then". (P21)
# Cause: Open MPI ends the making of a communicator with a nonblocking allreduce on the parent (ompi_comm_activate), and ignores its outcome. Messenger::end
#   (src/mpi/pml/messenger.cpp) calls note_report for that collective's failed message all the same, so Communicator::refuses lets the wildcard through, and Peers::take_losses has
#   acknowledged the loss. src/mpi/coll/checks.cpp checks only the start of a nonblocking collective.
# Fix: A loss counts as reported only when its error reaches the program (src/mpi/pml/reports.cpp). untold.c has the other ways in which a failure stays untold.
#   With CONTROL=1 a barrier stands in for the dup.
. "$(dirname "$0")/../../lib.sh"
mpi_program steps.c -w
mpi_program untold.c
said=$(timeout -k 2 100 "$orrery" run --mpi-transport orrery --on-failure continue --machines 3 -- "$work/untold" 2>&1 < /dev/null)
[[ $said == *done* && $said != *WRONG* ]] || broken "$(grep -m 3 WRONG <<< "$said" || tail -3 <<< "$said")"
for run in {1..40}; do
  said=$(timeout -k 2 40 "$orrery" run --mpi-transport orrery --on-failure continue --machines 3 -- "$work/steps" $((30000 + RANDOM)) 2> "$work/errors" < /dev/null)
  [[ $said != *hangs* ]] || broken "in run $run, a receive from any source still waited 7 s after a rank's death that no call had reported"
  [ "$(grep -c ends <<< "$said")" = 2 ] || cannot "the survivors did not end: $(tail -1 "$work/errors")"
done
held "in all 40 runs both survivors got an error"
