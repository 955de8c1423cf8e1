#!/bin/bash
# Bug: A rank of MPICH is killed, and a survivor aborts before that rank's launcher has reaped it. The job gets the survivor's name and status.
# Found by: trying the launcher as a user would, by a model.
# Promise: docs/running.md: the job ends with the status of its first failure.
# Cause: No agent sees such a rank, so its death had the time at which it was reaped.
. "$(dirname "$0")/../../lib.sh"
mpicc.mpich "$here/case.c" -o "$work/case" || lacks "MPICH"
timeout -k 2 60 "$orrery" run --machines 2 -- "$work/case" > "$work/job" 2>&1 < /dev/null
status=$?
cat "$work/job"
((status == 137)) || broken "the job ended with $status"
held "the killed rank was named"
