# Many unfinished collectives stall their rank

**How it showed.** A rank with a few hundred thousand unfinished collectives all but stops. The first 100,000 start in 0.4 s, but after 45 s it has not got to 400,000. The same 800,000 calls in batches of 10,000 are over in under 4 s.

**Found by.** The independent test of collectives and layouts, by a model.

**Likely cause.** By reading, not by a profile: src/rank/session/background_work.cpp, BackgroundWork::run calls TaskQueue::wake_all every 50 ms, also for the collectives that only stand in their group's queue. Once a pass over them takes 50 ms, the next tick is due as it ends. Each call of the application joins in, since ProgressEngine::advance_due_tasks goes on until no task is due.

**Fix.** None has been tried. The finder's idea: Wake only the first of each CollectiveQueue on a tick or a disturbance. The others are woken by make_way or a drop anyway. Session::note_disturbance, Session::fail_unfinished and ProgressEngine::finish_tasks make the same pass, and lists of accesses are such tasks too.

**Test.** The case of this name, which is marked as open.
