# Dropping an idle group broke its context

**How it showed.** A group of three and a group of two share a context. The third rank dies while the larger group is idle, and the pair's collectives go on working. When the survivors then drop their handles of the larger group, the pair is broken for good, with "another group of this context has failed", though it has lost nobody and no collective has failed anywhere.

**Found by.** The independent test of collectives and layouts, by a model.

**Cause.** The drop of a broken group closed the whole context, so that no member would wait for it.

**Why the checks missed it.** The tests that dropped such a group had no second one in its context.

**Fix.** If the log of groups has the loss, the agent answers those who ask, as it does for a group that is kept. Only otherwise does the drop close the context.

**Cost.** A member that knows nothing of the loss hears of it by asking, within 250 ms, and not by a farewell.

**Test.** The case of this name.
