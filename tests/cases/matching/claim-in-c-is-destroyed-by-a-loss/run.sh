#!/bin/bash
# Bug: A C program claims a message whose send has succeeded. The sender is lost for a few seconds, and `orrery_receive_claimed` fails
#   meanwhile. That call frees the claim, so the message is destroyed, and can't be had when the same incarnation resumes. A C++ claim keeps it.
#   In the control the sender is not lost. The case uses `orrery_claim_receive`, which leaves the claim standing.
# Promise: docs/contract.md 1: "acknowledged messages from a lost peer are set aside. They become receivable again, in order, if that same
#   incarnation resumes". orrery.h: "all that orrery.hpp offers".
here=$(dirname "$(realpath "$0")") tree=$(realpath "$1")
build=$tree/build/${CASE_PRESET:-release} work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work" && gcc "$here/case.c" -o case -I"$tree/include" -L"$build/lib" -lorrery -Wl,-rpath,"$build/lib" || { echo "cannot run: it does not compile"; exit 2; }
outcome=$(timeout 90 "$build/bin/orrery" run --machines 2 --bind none -- ./case < /dev/null)
case $outcome in
  held) echo "held: the claimed message was received after the loss" ;;
  "the message is gone"*) echo "BROKEN: $outcome"; exit 1 ;;
  *) echo "cannot run: ${outcome:-the job failed}"; exit 2 ;;
esac
