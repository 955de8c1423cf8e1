# A leave hung beside an unfinished list of accesses

**How it showed.** A rank that leaves while lists of small reads are unfinished hangs in `leave` for good. The peers have been told that it has left, so nobody reports anything, and the job never ends.

**Found by.** The independent test of transfers between machines, by a model.

**Cause.** The leave failed a list's accesses, so the list cancelled its others. Behind a full report ring, a cancel waits for an echo from the agent, which takes no command after a farewell. The wait would have ended with the leave, which was waiting for that very thread.

**Why the checks missed it.** No test left with a list unfinished and the report ring full.

**Fix.** `Session::await_echo` returns as soon as the endpoint is no longer attached. That covers every caller, among them the cancels and looks of collectives.

**Cost.** None.

**Test.** The case of this name. `EveryRequest.EndsWithALeave` leaves beside every kind of request.
