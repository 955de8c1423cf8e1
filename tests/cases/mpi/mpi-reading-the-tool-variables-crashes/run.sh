#!/bin/bash
# Bug: A tool that calls MPI_T_init_thread before MPI_Init, and later reads the control variables, crashes in opal_common_ucx_verbose.
#   With OMPI_MCA_osc=^sm,rdma,pt2pt it doesn't. A plain mpirun crashes too, as Debian's parameter file also leaves out ucx.
# Found by: the independent test of MPI, by a model.
# Kind: crash (minor)
# Takes: plain use of MPI_T
# Promise: only implied. docs/mpi.md: an Open MPI program runs unchanged, and "The tool interface" is among what Orrery corrects.
# Cause: MPI_T loads all components. MPI_Init unloads the osc component `ucx`, which the launcher's `osc` excludes, and with it
#   libmca_common_ucx, whose variable stays registered.
# Control: MPI_T_init_thread after MPI_Init.
. "$(dirname "$0")/../../lib.sh"
mpi_program ranks.c
timeout -k 2 40 "$orrery" run --machines 1 --ranks-per-machine 1 -- "$work/ranks" "${CONTROL:-0}" < /dev/null > "$work/out" 2>&1
last=$(grep '^reading' "$work/out" | tail -1)
[ -n "$last" ] || cannot "no variable was read"
grep -v '^reading' "$work/out"
grep -q '^finished' "$work/out" || broken "the rank crashed while $last"
held "all variables were read"
