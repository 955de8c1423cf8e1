# Leave hides a loss that another thread flushed

**How it showed.** A thread's buffer-only send is lost, and another thread flushes. The first thread's `leave` then succeeds, so that thread never hears of its loss.

**Found by.** The independent test of suspected and documented bugs, by a model.

**Likely cause.** src/rank/session/session.cpp: `Session::leave` flushes as `FlushLedger::Thread::none`, and so sees only losses that no flush has reported.

**Fix.** None has been tried. The finder's idea: Let it look at the calling thread's own losses too, as `flush` does.

**Test.** The case of this name, which is marked as open.
