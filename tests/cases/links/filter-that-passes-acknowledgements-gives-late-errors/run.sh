#!/bin/bash
# Bug: In a job of over 64 machines, a filter drops one machine's segments to another, and passes bare acknowledgements.
#   Operations between the two failed only after 15 s.
# Promise: docs/contract.md 4: an operation with a peer that is cut off fails within 5 s.
# Cause: In a large job, a connection that loses no packet was taken for one whose agent is slow. The control has 24 machines.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 90 "$work/case" ${CONTROL:+control}) || cannot "the program gave no verdict"
${verdict%%:*} "${verdict#*: }"
