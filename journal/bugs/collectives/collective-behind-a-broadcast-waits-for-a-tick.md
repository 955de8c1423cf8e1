# A collective behind a broadcast waited for a tick

**How it showed.** A collective that follows a short broadcast sleeps until the progress thread's next tick for tasks, if the root or a relay gets there before its children have entered the broadcast. All members wait in the library meanwhile. A loop of start_broadcast, start_allreduce and wait_all takes 80 ms a step, and not 1.6. The delays add up: ten queued pairs of a barrier and a broadcast take up to 500 ms, more than a whole step of 400 ms.

**Found by.** The independent test of collectives and layouts, by a model.

**Cause.** It waited for a receive that the broadcast had detached, and whose end woke only the broadcast's finished task.

**Why the checks missed it.** Blocking calls get the same request number in turn, and so were woken by accident.

**Fix.** A collective that has to wait adopts the oldest such receive, with `Session::wake_task_after`.

**Cost.** One lock before such a wait.

**Test.** The case of this name. Its 100 steps took 0.15 s, against 8 s.
