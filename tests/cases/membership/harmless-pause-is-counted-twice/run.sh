#!/bin/bash
# Bug: A machine is paused with its clock for 2 s, while another tries to make first contact with it. At the moment of waking it gives that
#   machine up, and its ranks get `peer_unreachable`.
# Promise: docs/contract.md 4: "A pause or cut of up to 2 s, or a connection reset between live peers, causes no error, loss or duplicate."
#   docs/limits.md doesn't list this.
# Cause: One beat both makes the clock skip and opens the link. Links::open (src/core/link/links.cpp:35) books the pause as `missed`,
#   and the next tick adds the same gap again (links.cpp:258), which makes 4,157 ms. Further beats that had waited each skip a little more
#   and bring a tick, so the 300 ms that are left pass in no real time.
# Fix: Don't add the first tick's gap to a stall that was opened with `missed`. Skipped time should
#   also not count as `elapsed`.
. "$(dirname "$0")/../../lib.sh"
core_tests 'Links.APauseWithTheClockCountsOnceAgainstAFirstContact'
