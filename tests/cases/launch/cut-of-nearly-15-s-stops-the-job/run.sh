#!/usr/bin/env bash
# Bug: Machine 0's interface is down for 14.3 s. All launchers exit with 1.
# Found by: the independent review of a changed test, by a model.
# Promise: docs/running.md: the launchers wait for 15 s, "so that a shorter cut changes no status". (R33)
# Cause: By reading, the 15 s count from the last pulse before the cut, and must also hold the next dial. With CONTROL=1 the cut lasts 4 s.
CUT=14.3 LONGEST_MS=15000 exec bash "$(dirname "$0")/../link-down-at-machine-0-stops-the-job/run.sh" "$@"
