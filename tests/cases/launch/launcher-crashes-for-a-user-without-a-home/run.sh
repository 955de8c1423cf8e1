#!/bin/bash
# Bug: A user has no entry in /etc/passwd and no HOME, as under `env -i` in a container. `orrery run -- echo` dies of SIGSEGV.
# Promise: tests/promises/promises.md, R1: "`orrery run` starts any program without root".
# Cause: PMIx crashes if it finds no home folder, and the launcher starts its server for any program that may turn out to need it.
. "$(dirname "$0")/../../lib.sh"
needs_another_user
for ((user = 60123; ; ++user)); do getent passwd $user > /dev/null || break; done
stranger() { setpriv --reuid $user --regid $user --clear-groups env -u HOME ${CONTROL:+HOME=/} "$@"; }
stranger "$orrery" --version > /dev/null || cannot "another user can't run the launcher"
said=$(stranger "$orrery" run -- echo hello 2>&1) || broken "the job exited with $?: $(tail -n 1 <<< "$said")"
held "the job said $said"
