#!/bin/bash
# Bug: With no fault, some transfers are late when twice as many ranks as cores communicate without a pause.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Inferred. The agents wait for the cores. This is the plan `overload` of `make faults`, for 15 s and with 8 ranks on 4 cores.
#   In the control the ranks pause between their steps.
. "$(dirname "$0")/../../lib.sh"
[ -x "$build/tests/faults-checker" ] || cannot "the tests are not built"
[ -n "${CONTROL:-}" ] && export PACE=0.3 || export PACE=0
output=$(/usr/bin/python3 -B "$here/brief_overload.py" "$checkout/tests/faults/injector" overload --build "$build" --records "$work/records")
status=$?
total=$(tail -n 1 <<< "$output")
case $status in
  0) held "no transfer was late" ;;
  3) broken "$(grep -o '"late": [0-9]*, "worst_late_ratio": [0-9.]*' <<< "$total")" ;;
  *) cannot "the injector ended with $status: $total" ;;
esac
