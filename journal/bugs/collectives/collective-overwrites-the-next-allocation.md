# Collective overwrites the next allocation

**How it showed.** A collective does not keep its Allocation from being handed out again. One that is freed while the request is unfinished goes to the next `Allocation::create` at once. A broadcast then overwrites the new owner's data, or at its root sends the new owner's bytes to the other members. All requests succeed.

**Found by.** The independent test of transfers between machines, by a model.

**Likely cause.** Only Session::submit takes a hold (AllocationHolds::begin), so only a step that is posted has one. The request of a task, from Session::start (src/rank/session/session_tasks.cpp), holds nothing. Here the broadcast waits behind a barrier.

**Fix.** None has been tried. The finder's idea: Let a task name its buffers, and hold them from Session::start until it finishes. Lists of accesses have the same mistake.

**Test.** The case of this name, which is marked as open.
