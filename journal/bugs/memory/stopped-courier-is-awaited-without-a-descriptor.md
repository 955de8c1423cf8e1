# An agent with no free descriptor waited for a stopped courier

**How it showed.** Only in a unit test. A rank was stopped on the brink of its courier's call, and the lane waited until it ran again.

**Found by.** A review of the code, by a model.

**Cause.** The agent opened the thread's `stat` only when it needed it, and took a failure for a thread that is still in its call.

**Fix.** It opens that file before the courier's first errand, and stages the bytes while it can't.

**Cost.** One descriptor for each courier that has been used, which the budget already counted.

**Test.** `Couriers.AStoppedOneIsNotWaitedForThoughNoDescriptorIsFree`.
