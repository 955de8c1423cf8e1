#!/bin/bash
# Bug: A rank is stopped. Its machine is paused for 1.1 s, wakes for a moment, and loses power. One other machine's ranks have not been told
#   of the loss 5 s after the stop, and its lease runs for 0.8 s more.
# Promise: docs/contract.md 4: "A wildcard receive fails within 5 s of losing any member of its context", and "Nothing else restarts or
#   extends the clock." docs/limits.md doesn't list this.
# Cause: The woken machine answers old pings both before and after it has found the rank overdue. An answer that lists the rank renews the
#   lease in full, and one to a later ping that doesn't list it yet then erases the entry. FailureList::was_overtaken
#   (src/core/membership/failure_list.hpp:55) guards against that only for stops and deaths, not for overdue ranks. That sequence is
#   inferred from the lease's age and from the fix, not read from a trace.
# Fix: Keep the list standing if a reply's `silence_ms` is 2,200 or more, as its sender then has an overdue rank that it has yet to list.
. "$(dirname "$0")/../../lib.sh"
core_tests 'FailureList.AReplyFromBeforeARankWasFoundOverdueDoesNotEraseIt:FailureList.NorDoesOneThatListsItsPredecessorsDeath'
