# Through the provider, fi_close dropped sends without a context

**How it showed.** With no fault, a sender on a selective queue makes 2,000 sends of 8 KB with a null context, waits for a last one that has a completion, and closes. Only 1,024 reached a receiver that posted 2 s late.

**Found by.** The independent test of a fix, by a model.

**Cause.** [That fix](provider-send-without-a-context-vanishes.md) made such sends ordinary requests, which a close discards. As injections they had been delivered, and their program has no entry to wait for.

**Fix.** `fi_close` waits for them, as it does for injections.

**Cost.** It waits for a live receiver that is over its budget, as it did before that fix.

**Test.** The case of this name.
