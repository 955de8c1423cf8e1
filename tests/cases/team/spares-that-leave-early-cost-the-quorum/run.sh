#!/usr/bin/env bash
# Bug: What is left of spare-that-has-left-stays-a-voter and spares-that-leave-end-a-sound-team. Three ranks work. If their spare leaves cleanly, and rank 0
#   is killed at any time before the next checkpoint, the team ends with no quorum and loses its confirmed checkpoint. And if four spares leave straight
#   after joining, the team never starts, with no fault at all. 1eade504 does the same.
# Found by: the independent test of the fixes to teams, by a model.
# Kind: lost data
# Takes: one ordinary fault after a spare has left, or plain use
# Promise: include/orrery/team.hpp, ~Team: "If the team is still running, the others go on without this process." docs/recovery.md: "Outliving any one
#   machine takes three machines and two copies", and a spare waits to vote if "the others would be no quorum".
# Cause: src/team/protocol/member.cpp: `release_leavers` lets a spare go if a bare quorum remains, and it stays a voter until a checkpoint.
#   `announce_leave` doesn't linger at all before the first view.
# Fix: Release a spare only if a quorum would also outlive any one machine, and else revoke at once. Linger for the first view too.
# Seen: 3 of 3 runs in both forms, and the control in 0 of 1.
#   With CONTROL=1 the spares stay.
# shellcheck source=tests/cases/lib.sh
. "$(dirname "$0")/../../lib.sh"
native ranks.cpp
failed=()
job() { timeout 40 "$orrery" run --on-failure recover --machines $((3 + $1)) --spare-machines "$1" -- "$work/ranks" "${@:2}" 2>&1 < /dev/null; }
job 1 800 kill || failed+=(kill)
job 4 0 || failed+=(start)
((${#failed[@]} == 0)) || broken "the team ended after its spares had left, in these forms: ${failed[*]}"
held "both teams finished"
