#!/bin/bash
# Bug: A rank of MPICH crashes, and a survivor aborts before that rank's launcher has reaped it. The job gets the survivor's name and status.
# Found by: the author of the fix for a killed rank, a model.
# Kind: other
# Takes: one fault, and a launcher that is held up
# Promise: docs/running.md: the job ends with the status of its first failure. (R5)
# Cause: No agent sees such a rank, so its death has the time at which it was reaped.
. "$(dirname "$0")/../../lib.sh"
mpicc.mpich -DDEATH=SIGSEGV "$here/../mpich-survivor-is-named-for-a-killed-rank/case.c" -o "$work/case" || lacks "MPICH"
UCX_HANDLE_ERRORS=none timeout -k 2 60 "$orrery" run --machines 2 -- "$work/case" > "$work/job" 2>&1 < /dev/null
status=$?
cat "$work/job"
# The survivor may also abort by MPICH's own doing, with another code.
! grep -q '^orrery: rank 0 .*stopping the job' "$work/job" || broken "the job ended with the survivor's name, and the status $status"
((status == 139)) || cannot "the job ended with $status"
held "the crashed rank was named"
