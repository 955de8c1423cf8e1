# The provider wrote into a context that it must ignore

**How it showed.** Under `FI_CONTEXT` and `FI_SELECTIVE_COMPLETION`, a receive without `FI_COMPLETION` overwrote the 8 bytes that its context pointed to. By fi_getinfo(3), such a context is ignored.

**Found by.** A tester of the provider.

**Cause.** `Endpoint::track` wrote its index into the context of every receive, so that `fi_cancel` needs no search.

**Fix.** Where receives complete selectively, no context is written or read. `fi_cancel` can't tell which kind it is given, so that goes for those with `FI_COMPLETION` too.

**Cost.** On such an endpoint `fi_cancel` searches the unfinished operations, as it does without `FI_CONTEXT`.

**Test.** The case of the same name.
