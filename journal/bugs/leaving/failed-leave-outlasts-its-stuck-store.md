# A failed leave outlasted its stuck store

**How it showed.** In seed 2652 of `--holdups`, a peer's atomic was stuck in a leaver's memory for 7 s. The leave failed 12 ms after it had landed, which [the open bug of stuck copies](../memory/held-up-rank-gets-its-errors-late.md) did not explain.

**Found by.** The simulation.

**Cause.** A machine that gets a roster while one of its stores is stuck hears of the leave only once that has landed. The leave then waited for its answer, though it had failed and its deadline had passed.

**Fix.** Such a leave still tells the machine, but no longer waits. One that can succeed has to, as in seed 3952, which [an open case](../memory/errors-come-later-than-a-holdup-explains.md) replays. For a while the simulation's check put that round trip down to the holdup. A review by a model found it less strict, and it was undone.

**Cost.** None.

**Test.** `LeaveBehindAStuckStore`.
