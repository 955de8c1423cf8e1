#!/usr/bin/env bash
# Bug: Messages cross a link with a round trip of 1.3 s. TCP is cut once, for 1.95 s. Both ends get peer_unreachable.
# Promise: docs/contract.md 4: a pause or cut of up to 2 s causes no error.
# Control: harmless-cut-loses-a-peer-on-a-very-long-link, whose link is shorter.
TRIP=1300 CUT=1.95 exec bash "$(dirname "$0")/../harmless-cut-loses-a-peer-on-a-long-link/run.sh" "$@"
