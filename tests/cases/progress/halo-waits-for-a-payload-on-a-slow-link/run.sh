#!/usr/bin/env bash
# Bug: On a sound link of 1 Mbit/s, messages of 8 B take about 1 s behind writes of 60 KB.
# Promise: 5. Even with the link's whole queue of 100 ms counted as latency, the bound is about 0.25 s.
# Cause: Payloads of up to 64 KB go whole into the control stream, where nothing passes them. With CONTROL=1 the link has 1 Gbit/s.
verdict=$(RATE=${CONTROL:+1gbit} "$(dirname "$0")/../halo-waits-behind-a-window-that-a-slow-link-has-opened/run.sh" "$@")
. "$(dirname "$0")/../../lib.sh"
seconds=$(grep -oP 'took \K[0-9.]+' <<< "$verdict") || cannot "$verdict"
awk "BEGIN { exit $seconds <= 0.25 }" && broken "the slowest halo took $seconds s"
held "the slowest halo took $seconds s"
