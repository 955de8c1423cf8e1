#!/bin/bash
# Bug: A rank cancels 300,000 synchronous sends that are set aside, as their receiver has yet to acknowledge its return. Empty messages between
#   two other ranks of those machines then take most of a second.
# Promise: B13: "a posted transfer finishes within twice its wire time plus 50 ms".
# Cause: Each recall walks the vector of messages that are set aside, and moves all that follow (take_recalled_from_set_aside).
# Fix: A recall finds its message by bisection, and those of a round are removed together (Recaller::drop_set_aside).
. "$(dirname "$0")/../../lib.sh"
native aside.cpp
# measure ACKNOWLEDGES: sets `longest`.
measure() {
  longest=$(timeout 90 "$orrery" run --on-failure continue --machines 2 --ranks-per-machine 2 -- "$work/aside" 300000 "$1" < /dev/null) || cannot "the job failed"
}
measure 1
control=$longest
measure 0
((longest <= 2 * control + 50)) || broken "an empty message of other ranks took $longest ms, and $control ms once the return was acknowledged"
held "the longest took $longest ms"
