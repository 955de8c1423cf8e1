#!/bin/bash
# Bug: In the simulation, a rank's write to itself ends 0.19 s after a slow page of that rank has come in.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: The Rota waited for a read to come back in the stream, though it comes back for a lane. What the holdup itself explains is
#   slow-page-delays-its-ranks-other-transfers.
. "$(dirname "$0")/../../lib.sh"
core_tests 'AfterASlowPage.NobodyWaitsForAReaderFromAfar'
