#!/bin/bash
# Bug: Both in MPI over Orrery and in the provider: peer A dies, and is reported. Later peer B dies while no wildcard is posted. A send to A
#   fails, as it always will. The next receive from any source then waits for ever, and no call has told of B. A master that awaits B's result
#   hangs.
# Promise: docs/mpi.md, After a loss: a receive from MPI_ANY_SOURCE fails once, "unless another call on that communicator has reported the
#   loss by then". docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context" (C28, P8).
# Cause: Any failure counts as the report of every loss so far: note_report sets reported_ = lost_ (src/mpi/pml/communicator.hpp, from
#   messenger.cpp), and Peers::acknowledge gives up all unacknowledged peers (src/provider/peers.cpp), which also drops B's
#   confirmed messages untold.
# Fix: A call that names a peer stands for the loss of that peer only.
. "$(dirname "$0")/../../lib.sh"
hosts 1
mpicc.openmpi -O1 "$here/master.c" -o "$work/master" && gcc -O1 -w "$here/server.c" -lfabric -o "$work/server" || cannot "the programs do not compile"
FI_PROVIDER_PATH=$build/lib/libfabric ORRERY_LISTEN=127.0.0.1 on 0 timeout 28 "$work/server" ${CONTROL:+control} > "$work/provider" &
unset ORRERY_SECRET
OMPI_MCA_mpi_yield_when_idle=1 on 0 timeout -k 5 25 "$orrery" run --mpi-transport orrery --on-failure continue --machines 2 --ranks-per-machine 2 \
  -- "$work/master" ${CONTROL:+control} > "$work/MPI" 2>&1 < /dev/null
wait
cd "$work" && grep "told\|must" MPI provider
(($(grep -l "second loss" MPI provider | wc -l) == 2)) || cannot "a program did not finish"
untold=$(grep -l "never told" MPI provider | xargs)
[ "$untold" ] && broken "a wildcard still waited 9 s after a loss that no call had reported, in: $untold"
held "both wildcards failed for the second loss"
