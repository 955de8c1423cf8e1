#!/usr/bin/env bash
# Bug: Messages cross a link with a round trip of 600 ms. TCP is cut once, for 1.95 s. Both ends often get peer_unreachable.
# Promise: docs/contract.md 4: a pause or cut of up to 2 s causes no error.
# Control: harmless-cut-loses-a-peer-on-a-long-link, whose link is shorter.
TRIP=600 CUT=1.95 exec bash "$(dirname "$0")/../harmless-cut-loses-a-peer-on-a-long-link/run.sh" "$@"
