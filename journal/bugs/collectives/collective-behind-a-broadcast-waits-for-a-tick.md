# Collective behind a broadcast waits for a tick

**How it showed.** A collective that follows a short broadcast sleeps until the progress thread's next tick for tasks, if the root or a relay gets there before its children have entered the broadcast. All members wait in the library meanwhile. A loop of start_broadcast, start_allreduce and wait_all takes 80 ms a step, and not 1.6. The delays add up: ten queued pairs of a barrier and a broadcast take up to 500 ms, more than a whole step of 400 ms.

**Found by.** The independent test of collectives and layouts, by a model.

**Likely cause.** A lost wake-up. The next schedule begins with Action::settle, which waits for the receives that the broadcast has detached (RequestSlots::detach, src/rank/collective/request_slots.cpp). Their parent is still the broadcast's request, which has finished, so TaskQueue::wake_parent_of (src/rank/session/task_queue.cpp) wakes nobody. Blocking calls seem to escape only because the next one gets the same request number.

**Fix.** None has been tried. The finder's idea: In RequestSlots::oldest_detached, make the running task the parent of a receive that has not ended. A root that is `most_detached` broadcasts ahead waits in the same step.

**Test.** The case of this name, which is marked as open.
