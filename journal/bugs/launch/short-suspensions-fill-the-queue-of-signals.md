# Short suspensions filled the queue of signals

**How it showed.** A job was suspended 100 times for 30 ms under `ulimit -i 256`, and then once for 5 s. Its machines lost each other. It was never released.

**Found by.** The independent test of [the fix for a second Ctrl-Z](second-ctrl-z-discards-the-length-of-the-first.md), by a model.

**Cause.** That fix queued a signal for every suspension, but the agent reads them only after a gap of 250 ms.

**Fix.** The launcher sends none for a shorter one, which the agent would have discarded.

**Cost.** None.

**Test.** The case of this name.
