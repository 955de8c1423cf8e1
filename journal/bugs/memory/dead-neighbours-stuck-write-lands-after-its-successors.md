# A dead neighbour's stuck write replaced its successor's completed write

**How it showed.** A rank wrote 1 MB into a region on its own machine, whose first page took 1.5 s to come in, and was killed. Its successor wrote a word there and read it back. When the page came, the dead rank's bytes replaced the word.

**Found by.** A tester of the fixes to the agent.

**Cause.** A stuck lane within a machine [was only passed by](blocks-wait-behind-a-slow-page.md), so its target had no holdup. The write didn't end before its slices had, but that protects only an origin that lives to wait for the end.

**Fix.** The slices of an aborted transfer within a machine are *recalled*, before the loss is announced. One that has not begun is dropped. If a lane may be storing one, the target is held up until that step ends,
[as between machines](stuck-write-lands-after-its-target-is-back.md): it hears of nothing, serves no access, and stays stopped if it was.

A recall gives the origin its buffer back, so a stuck store must not read from that. A write therefore goes through the worker's buffer, unless the agent maps both its ends.

**Cost.** A large write within a machine takes two copies where it took one, unless both ends are from the allocator. The target hears of the loss only when its page has come.

**Test.** `Lanes.ARecalledSliceIsSentOnceAndWritesNothingLater`, and the case of this name. The simulation's copies within a machine never get stuck, so it recalls nothing.
