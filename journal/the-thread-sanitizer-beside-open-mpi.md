# The thread sanitizer beside Open MPI

**Decision.** The tests have no suppressions. `completion.cpp`, which has only two calls of Open MPI's inline functions, is built without the sanitizer, as Open MPI is.

**The problem.** `MpiCollectives.SoAreThoseOfThreads` failed now and then, with a race on a thread's own stack. A thread that waits for a request has Open MPI's `ompi_wait_sync_t` there.
The thread that completes the request clears a flag in it with a plain store, in an inline function that our component compiles. That race was suppressed by the caller's name.
But the sanitizer keeps only a short history. When it could no longer restore the earlier stack, there was no name to match, and it reported the race.

| Option | Outcome, with `TSAN_OPTIONS=history_size=0` to make the loss of a stack likely |
|---|---|
| Seven suppressions by name | 6 of 20 runs failed. |
| A longer history | Not tried. It would only make the failure rarer. |
| **`completion.cpp` and `coll/inherited.cpp` without the sanitizer** | 0 of 120 runs of the five tests with threads failed. |

`coll/inherited.cpp` counts references for Orrery, so it has since been given back to the sanitizer. Its only reports came from Open MPI's free list, whose order it now shows with an atomic counter.
With `completion.cpp` given back too, the tests failed on the plain reads in Open MPI's own wait.

The components order the end of a request themselves, with `mark_ended` and `has_ended`, so the sanitizer still checks all that they do around it.
It also checks the test program's buffers again, which one of the suppressions had hidden.
