#!/usr/bin/env bash
# Bug: At 1 Gbit/s, six blocks of 4 MB wait for a rank that is stopped for 1.5 s. When it resumes, their sender's block to another machine is late.
# Promise: docs/contract.md 5: "Overlap comes from the ideal schedule, so being slow earns no allowance."
# Cause: The six are matched only now, and take six shares of the sender's port. In the control the rank is not stopped.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case") || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
