# Leave hangs beside an unfinished list of accesses

**How it showed.** A rank that leaves while lists of small reads are unfinished hangs in `leave` for good. The peers have been told that it has left, so nobody reports anything, and the job never ends.

**Found by.** The independent test of transfers between machines, by a model.

**Likely cause.** The leave fails a list's accesses, so AccessList::advance (src/rank/layout/access_list.cpp) cancels its others. Session::cancel calls await_backlog, which asks for an echo if the report ring has overflowed. But say_farewell has closed the CommandWriter, so that command is dropped, and Session::await_echo (src/rank/session/session.cpp) waits for the phase `closed`. Only `leave` sets that, and it is on this very thread, or first joins the progress thread.

**Fix.** None has been tried. The finder's idea: Let await_echo return in the phase `leaving` too, or skip await_backlog for the cancels of a task. RequestSlots::cancel and SegmentProbes make the same call from within a collective's task.

**Test.** The case of this name, which is marked as open.
