#!/bin/bash
# Bug: In one seed of 800,000, a small message takes 79 ms with a bound of 57.
# Promise: docs/contract.md 5: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Envelopes waited for room that they did not use.
. "$(dirname "$0")/../../lib.sh"
core_tests 'Sender.AnEnvelopeWaitsForNoRoomForAPayloadThatStaysBehind'
