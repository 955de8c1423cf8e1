#!/bin/bash
# Bug: A rank attaches between two pauses that stop its machine's clock, and is then stopped for 0.6 s. It is declared stopped.
# Promise: docs/contract.md 4: "A pause or cut of up to 2 s, or a connection reset between live peers, causes no error".
# Cause: The agent learns only afterwards how long its clock stood still, and not whether that was before the rank attached. In the control the clock runs.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
