# A trace loses steps when a spare replaces the only rank that marks

**How it showed.** Only rank 0 of a team marks its steps. It is killed, and a spare takes its slot. The trace lays both generations over each other, and doesn't explain the slowest step.

**Found by.** The independent review of [a fix](trace-splits-one-generation-after-an-early-loss.md), by a model.

**Cause.** The marks are parted only if more endpoints have marked than the last generation has ranks.

**Fix.** None is in place. Parting them after any recovery cured this, but [tore single generations apart](trace-splits-one-generation-after-an-early-loss.md). The trace would have to record each endpoint's generation.

**Cost.** None.

**Test.** The case of this name, which is expected to fail.
