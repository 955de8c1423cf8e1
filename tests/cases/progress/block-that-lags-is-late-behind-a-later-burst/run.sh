#!/usr/bin/env bash
# Bug: At 1 Gbit/s, a block of 4 MB is a little behind the ideal schedule when its sender posts 24 more. It then ends far past its bound.
# Promise: docs/contract.md 5: "Overlap comes from the ideal schedule, so being slow earns no allowance."
# Cause: Transfers took turns slice by slice, so the first got a 25th of the link for what it had left. The control has no burst.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
[ -n "${CONTROL:-}" ] && blocks=0 || blocks=24
verdict=$(timeout 90 "$work/case" "${BURST_FROM:-1}" $blocks) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
