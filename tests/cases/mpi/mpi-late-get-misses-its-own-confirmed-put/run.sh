#!/bin/bash
# Bug: An origin puts 42 and its MPI_Win_complete succeeds. In its next epoch it gets that word, MPI_Win_complete succeeds again, and it has the old 0.
#   It takes a lost fellow origin, a live one that is two epochs late, and a harmless pause (0.5 s) of that one while the first of them fails.
# Found by: the independent test of MPI, by a model.
# Kind: wrong answer (a stale read that succeeds)
# Takes: one kill and a harmless pause
# Promise: contract.md 3: reads "see every finished store and every completed remote write"; 4: a pause of up to 2 s causes no loss.
#   mpi.md says that late gets read a copy, and that MPI_Win_complete fails where they can't be right.
# Cause: Latecomers::add (src/mpi/osc/latecomers.hpp) relies on `copy_.expired()` to deny a copy to an origin that is still in an earlier failed epoch.
#   A paused origin has not heeded the first warning, so that epoch has no copy. The second then gets one, which lacks the first epoch's late stores.
#   The same follows whenever the first epoch has no copy, as when a direct put was under way at the warning.
# Control: no pause. The get then fails, as documented.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
OMPI_MCA_mpi_yield_when_idle=1 timeout -k 2 40 "$orrery" run --on-failure continue --machines 3 --ranks-per-machine 1 \
  -- "$work/ranks" "${CONTROL:-0}" < /dev/null > "$work/out" 2>&1
cat "$work/out"
verdict=$(grep '^put ' "$work/out") || cannot "the origin did not finish"
[[ $verdict != "put succeeded, get succeeded"* || $verdict == *" 42" ]] || broken "$verdict"
held "$verdict"
