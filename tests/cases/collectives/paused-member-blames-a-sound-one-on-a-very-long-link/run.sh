#!/usr/bin/env bash
# Bug: Machine 1, which is 600 ms of round trip from the other two, is paused for about 2.9 s. Its barrier sometimes names a sound member.
# Promise: docs/api.md: `group_broken` names the member that was lost.
# Control: paused-member-blames-a-sound-one-on-a-long-link, whose link is shorter.
TRIP=600 exec bash "$(dirname "$0")/../paused-member-blames-a-sound-one-on-a-long-link/run.sh" "$@"
