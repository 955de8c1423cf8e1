#!/bin/bash
# Bug: In the simulation, a receive from a rank that has left fails with peer_unreachable, and a stuck write of that rank lands afterwards.
# Promise: docs/limits.md: the target of a stuck write "hears nothing of that origin's loss, leave or successor" before it has landed.
# Cause: See the journal.
. "$(dirname "$0")/../../lib.sh"
core_tests 'StuckLeaver.ItsMatchedMessageFailsForACutOnlyAfterTheStore'
