#!/usr/bin/env bash
# Bug: The default budget for pins was 2 GB for any number of ranks, so on a dense machine half of them could not expose a small tree.
# Cause: The default was a constant.
. "$(dirname "$0")/../../lib.sh"
(($(awk '/^MemTotal/ {print $2}' /proc/meminfo) > 8 << 20)) || lacks "8 GB of memory"
native expose.cpp
exposes() { timeout 60 "$orrery" run "$@" -- "$work/expose" < /dev/null; }
exposes --ranks-per-machine 12 || broken "12 ranks can't expose 200 MB each"
! exposes --ranks-per-machine 12 --pinned-bytes 2G || broken "a budget that was set doesn't hold"
held "12 ranks expose 2.4 GB, unless the budget is set to less"
