# A collective overwrote the next owner of its allocation

**How it showed.** A collective does not keep its Allocation from being handed out again. One that is freed while the request is unfinished goes to the next `Allocation::create` at once. A broadcast then overwrites the new owner's data, or at its root sends the new owner's bytes to the other members. All requests succeed.

**Found by.** The independent test of transfers between machines, by a model.

**Cause.** Only a posted command held its allocation. A collective is a task, which has nothing posted while it waits for its turn, and copies by itself too.

**Why the checks missed it.** Allocations were freed early only under sends, receives and regions. No test tried each rule on each kind of request.

**Fix.** `Task::name_buffers` is pure, so no task compiles without naming its buffers. `Session::start` holds their allocations until the task's request finishes.
An assertion that each step's buffer is held already was considered, and left out: a program's stray pointer could trip it.

**Cost.** A comparison for each buffer, and two short locks for one in an allocation. Not measured.

**Test.** The case of this name, and `EveryRequest.KeepsItsFreedAllocationFromTheNextOwner`.
