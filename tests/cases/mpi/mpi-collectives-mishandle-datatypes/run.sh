#!/usr/bin/env bash
# Bug: Open MPI 4.1.4's collectives give wrong values or hang on either transport: with resized, empty or unlike datatypes, in place, between two groups, and on one rank.
# Promise: docs/mpi.md: `orrery run` starts "an Open MPI program unchanged", and its collectives take any datatype.
# Cause: Open MPI's own algorithms, and its copy of a rank's own block. src/mpi/coll replaces or avoids those.
. "$(dirname "$0")/../../lib.sh"
mpi_program ../mpi-programs/peers.c -w -pthread
mpi_program siblings.c
export OMPI_MCA_mpi_yield_when_idle=1
wrong=()
for transport in orrery open-mpi; do
  run=("$orrery" run --mpi-transport "$transport")
  for name in local_copy inter_unlike_types alltoallw_alone ialltoallv_in_place inter_ibarrier empty_type ialltoallw_in_place; do
    said=$(timeout -k 5 20 "${run[@]}" --machines 2 --ranks-per-machine 2 -- "$work/peers" $name 2>&1 < /dev/null) &&
      [[ $said == *done* && $said != *WRONG* ]] || wrong+=("$name on $transport;")
  done
  for ranks in 1 4 17; do
    said=$(timeout -k 5 60 "${run[@]}" --ranks-per-machine $ranks -- "$work/siblings" 2> "$work/job" < /dev/null) &&
      [ "$said" = "wrong: 0 0 0 0 0" ] || wrong+=("siblings.c with $ranks ranks on $transport (${said:-no answer});")
  done
done
((${#wrong[@]} == 0)) || broken "these went wrong: ${wrong[*]}"
held "all were right on both transports"
