#!/bin/bash
# Bug: In the simulation, a rank's message to itself ends 0.15 s after a slow page of that rank has come in.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Inferred. The Rota kept a turn for a machine that is cut off.
. "$(dirname "$0")/../../lib.sh"
core_tests 'AfterASlowPage.NobodyWaitsForAMachineThatIsCutOff'
