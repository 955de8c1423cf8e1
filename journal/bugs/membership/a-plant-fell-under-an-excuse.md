# A planted violation fell under its rule's excuse

**How it showed.** Now and then [the independent check](../../../tests/promises/README.md) failed with no violation, because it had missed one of its own plants. With the seed 2708100 that was *a rank that left was reported lost*.

**Found by.** The check's self-test.

**Cause.** The rule excuses a loss if a fault was still felt at the leave. The plant looked for such faults only in the 5 s before the event. A successor that came 7.6 s late put a stop between the two windows, so the plant was no violation.
Reading the other plants against their rules showed more such gaps. Plants could also undo each other, and one counted as found whenever its rule's count rose, even through another plant.

**Fix.** Those plants go only where their rule has no excuse. All are chosen from the true record. One counts as found only if a new violation of its rule names what it edited, and one that isn't found among the others is judged alone.
No rule was loosened. One was tightened: a leave that never took place no longer excuses an operation that hangs.

**Cost.** A plant that isn't found at first takes one more pass over the record. The plants' conditions still repeat the rules' excuses by hand.

**Test.** Each run of the check.
