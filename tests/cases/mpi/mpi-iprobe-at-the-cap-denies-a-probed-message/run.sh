#!/bin/bash
# Bug: At the cap on envelopes, MPI_Probe finds a message, and after one receive of another, MPI_Iprobe and MPI_Improbe say that there is none. Nothing is
#   lost, but a loop that drains until a probe fails ends too early.
# Found by: the independent test of the clients and connectors, by a model.
# Kind: wrong answer
# Takes: plain use, in a flood that reaches the cap. This case lowers the cap to 256.
# Promise: docs/memory.md: a probe or claim says no_message "only once the held machines have looked" (rows M4, M24), and docs/mpi.md: "delivery, order and
#   progress are as for native programs". MPI itself asks only that repeated calls find it in the end.
# Cause: That of matching/claim-at-the-cap-denies-a-probed-message. peek in src/mpi/pml/probes.cpp looks past the cap only after envelope_limit, and the
#   library says no_message once an envelope has been freed.
# Fix: As for that case.
# Seen: 5 of 5 runs. The control: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
pile=1000
[ -z "${CONTROL:-}" ] || pile=50
said=$(timeout -k 2 60 "$orrery" run --envelope-limit 256 --machines 2 --ranks-per-machine 1 -- "$work/ranks" $pile < /dev/null)
[[ $said == *"probes denied"* ]] || cannot "the job gave no verdict"
[[ $said == "0 of"* ]] || broken "$said"
held "$said"
