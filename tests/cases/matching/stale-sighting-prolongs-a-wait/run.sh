#!/bin/bash
# Bug: At the cap on envelopes, a dropped receive sees a message that another then takes. The next wait of 10 ms for such a message takes half a second.
# Found by: a reading of docs/memory.md against the contract, by a model.
# Kind: other
# Takes: plain use, in a flood
# Promise: docs/api.md: `wait(timeout)` ends with `timed_out` after its timeout.
# Cause: A wait was prolonged by a fixed time for a message that had been seen, though the held machine said after a round trip that it had none.
# With CONTROL=1 the cap is not reached.
. "$(dirname "$0")/../../lib.sh"
native stale.cpp
took=$(timeout 60 "$orrery" run --network long-haul --envelope-limit 16 --machines 2 -- "$work/stale" $((${CONTROL:-0} ? 0 : 100)) < /dev/null) || cannot "the job failed"
((took < 250)) || broken "the quickest of five waits of 10 ms took $took ms"
held "the quickest of five waits of 10 ms took $took ms"
