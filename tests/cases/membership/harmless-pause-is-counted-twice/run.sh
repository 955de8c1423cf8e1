#!/bin/bash
# Bug: A machine is paused with its clock for 2 s, while another tries to make first contact with it. At the moment of waking it gives that
#   machine up, and its ranks get `peer_unreachable`. This is one seed of the simulation, which replays only while the protocols' timing
#   stays as it is. Add `--verbose` to see it.
# Promise: docs/contract.md 4: "A pause or cut of up to 2 s, or a connection reset between live peers, causes no error, loss or duplicate."
#   docs/limits.md doesn't list this.
# Cause: One beat both makes the clock skip and opens the link. Links::open (src/core/link/links.cpp:35) books the pause as `missed`,
#   and the next tick adds the same gap again (links.cpp:258), which makes 4,157 ms. Further beats that had waited each skip a little more
#   and bring a tick, so the 300 ms that are left pass in no real time.
# Fix: Don't add the first tick's gap to a stall that was opened with `missed`. That was tried, and makes the seed pass. Skipped time should
#   also not count as `elapsed`. A passing seed proves nothing once the protocol's timing has changed, so the fix needs a scripted test.
. "$(dirname "$0")/../../lib.sh"
simulate=$build/tests/simulate
[ -x "$simulate" ] || cannot "the simulation is not built"
timeout 60 "$simulate" --flaps --seed 8538200 > "$work/log" && held "the seed passes"
broken "$(head -1 "$work/log")"
