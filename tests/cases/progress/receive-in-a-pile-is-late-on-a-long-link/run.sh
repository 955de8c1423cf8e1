#!/bin/bash
# Bug: In the simulation, at a cap of 54 envelopes on a link with a round trip of 10 to 20 ms, a receive takes 103 ms with a bound of 90.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: An old death of a rank cost the link its connection when a transfer with its successor failed.
. "$(dirname "$0")/../../lib.sh"
core_tests 'Evictions.AnOldDeathCostsNoConnectionWhenATransferWithTheSuccessorFails'
