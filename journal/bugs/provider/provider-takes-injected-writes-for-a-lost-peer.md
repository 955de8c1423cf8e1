# The provider took injected writes and atomics for a peer that it had lost

**How it showed.** `fi_inject_write`, `fi_inject_writedata` and `fi_inject_atomic` returned 0 for a peer that was known to have died or closed. Only an error entry without a context followed.

**Found by.** The independent test of the fixes to the provider, by a model.

**Cause.** The refusal of injections was part of the path of messages alone.

**Why the checks missed it.** The tests of losses injected only messages.

**Fix.** Every injection passes `Endpoint::admit_injection`.

**Cost.** One reading of the clock for each injected write or atomic, and one question to each peer's agent. It was not measured.

**Test.** `Loss.RefusesInjectedWritesAndAtomics` and `Departure.IsToldToAPeerThatOnlyInjectsWrites`.
