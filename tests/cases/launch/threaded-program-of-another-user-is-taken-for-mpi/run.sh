#!/bin/bash
# Bug: A wrapper like `sudo -u other sh -c 'cd bin; ./solver'` starts a threaded program that uses hwloc and has no MPI at all. The launcher stops the job,
#   saying that the program "would run MPI as a job of one rank". Its file is readable by everybody. At 1eade504 the job ended with 0.
# Found by: the independent test of the fixes to the launcher, by a model.
# Kind: false error
# Takes: an unusual setting (a wrapper that changes the user, and the folder or the PATH)
# Promise: docs/running.md, MPI programs: the watch "leaves alone a program that never calls `MPI_Init`".
# Cause: OtherUsers::explain_singleton in src/launch/mpi/other_users.cpp takes any second thread for MPI's if `access` fails on its guess at the program's
#   path. That fails too where the guess is merely wrong.
# Fix: Ask for a sign that only MPI gives. At the least, tell ENOENT from EACCES.
# Seen: 6 of 6 runs. The control, which keeps the folder: 0 of 3. At 1eade504: 0 of 3.
. "$(dirname "$0")/../../lib.sh"
((EUID == 0)) || cannot "only root can change the user"
mkdir "$work/bin"
gcc -O1 "$here/solver.c" -o "$work/bin/solver" -pthread -lhwloc || cannot "solver.c does not compile"
chmod -R a+rX "$work"
cd "$work" || cannot "no folder"
command='cd bin; ./solver'
[ -z "${CONTROL:-}" ] || command=bin/solver

# Like an ordinary user's launcher whose wrapper is sudo, this one may not trace the program.
said=$(setpriv --bounding-set -sys_ptrace timeout -k 5 15 "$orrery" run --ranks-per-machine 2 -- \
  setpriv --reuid 65534 --regid 65534 --clear-groups sh -c "$command" 2>&1 < /dev/null)
status=$?
[[ $said != *"as a job of one rank"* ]] || broken "status $status: ${said//$'\n'/; }"
[[ $status = 0 && $said == *solved*solved* ]] || cannot "the job ended with $status for another reason: $said"
held "both ranks finished"
