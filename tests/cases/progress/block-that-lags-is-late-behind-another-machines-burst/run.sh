#!/usr/bin/env bash
# Bug: At 1 Gbit/s, a block of 4 MB is a little behind the ideal schedule when another machine sends 24 to the same one. It ends far past its bound.
# Promise: docs/contract.md 5: "Overlap comes from the ideal schedule, so being slow earns no allowance."
# Cause: Machines share a port by their numbers of transfers, however old those are. The control has no burst.
BURST_FROM=2 exec bash "$(dirname "$0")/../block-that-lags-is-late-behind-a-later-burst/run.sh" "$@"
