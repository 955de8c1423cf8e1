#!/bin/bash
# Bug: The place of a further endpoint that has died is never used again. After 65,535 deaths, no endpoint can be opened on that machine, though none is open.
# Found by: the audit of the known limits, by a model.
# Kind: other
# Takes: many faults, in a long job
# Promise: docs/api.md gives `Endpoint::open()` no limit.
# Cause: A place's next tenure tells every machine that the last tenant has left, which for a dead one would hide a loss. With CONTROL=1 they leave.
. "$(dirname "$0")/../../lib.sh"
simulation case.cpp
verdict=$(timeout 100 "$work/case") || cannot "the simulation gave no verdict"
${verdict%%:*} "${verdict#*: }"
