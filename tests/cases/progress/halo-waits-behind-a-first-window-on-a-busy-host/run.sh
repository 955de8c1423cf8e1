#!/usr/bin/env bash
# Bug: On a link of 1 Mbit/s between busy hosts, a message of 8 B waits for over 2.5 s behind a job's first writes.
# Promise: 5.
# Cause: Probably a ping that waited for a core, so that the idle link gets the first window of a long one.
core=$(taskset -pc $$ | grep -oE "[0-9]+$")
BUSY=1 exec taskset -c "$core" bash "$(dirname "$0")/../halo-waits-behind-a-window-that-a-slow-link-has-opened/run.sh" "$@"
